---- MODULE Toolbox ----
LOCAL INSTANCE Naturals
LOCAL INSTANCE FiniteSets
LOCAL INSTANCE TLC
_TETrace == _Unsupported("_TETrace")
_TEPosition == _Unsupported("_TEPosition")
====
