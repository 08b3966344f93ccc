---- MODULE CBOR ----
ToCBOR(value) == _Unsupported("ToCBOR")
FromCBOR(bytes) == _Unsupported("FromCBOR")
CBORSerialize(file, value) == _Unsupported("CBORSerialize")
CBORDeserialize(file) == _Unsupported("CBORDeserialize")
====
