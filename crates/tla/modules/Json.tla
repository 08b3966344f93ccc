---- MODULE Json ----
LOCAL INSTANCE Sequences
LOCAL INSTANCE FiniteSets
LOCAL INSTANCE TLC
ToJson(value) == _Unsupported("ToJson")
ToJsonArray(value) == _Unsupported("ToJsonArray")
ToJsonObject(value) == _Unsupported("ToJsonObject")
JsonSerialize(file, value) == _Unsupported("JsonSerialize")
JsonDeserialize(file) == _Unsupported("JsonDeserialize")
ndJsonSerialize(file, value) == _Unsupported("ndJsonSerialize")
ndJsonDeserialize(file) == _Unsupported("ndJsonDeserialize")
====
