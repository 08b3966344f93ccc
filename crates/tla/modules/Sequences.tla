---- MODULE Sequences ----
LOCAL INSTANCE Naturals
Seq(S) == _SeqSet(S)
Len(s) == _Len(s)
s \o t == _Concat(s, t)
Append(s, e) == _Append(s, e)
Head(s) == _Head(s)
Tail(s) == _Tail(s)
SubSeq(s, m, n) == _SubSeq(s, m, n)
SelectSeq(s, Test(_)) == _SelectSeq(s, Test)
====
