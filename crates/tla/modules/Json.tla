---- MODULE Json ----
LOCAL INSTANCE Sequences
LOCAL INSTANCE FiniteSets
LOCAL INSTANCE TLC
ToJson(value) == _Unsupported("ToJson")
ToJsonArray(value) == _Unsupported("ToJsonArray")
ToJsonObject(value) == _Unsupported("ToJsonObject")
JsonSerialize(file, value) == _Unsupported("JsonSerialize")
\* src/data_files.rs replaces the other calls of this operator and of `ndJsonDeserialize`.
JsonDeserialize(file) == _Unsupported("JsonDeserialize of a file name that is a parameter or no constant")
ndJsonSerialize(file, value) == _Unsupported("ndJsonSerialize")
ndJsonDeserialize(file) == _Unsupported("ndJsonDeserialize of a file name that is a parameter or no constant")
====
