---- MODULE IOUtils ----
EXTENDS Integers, Sequences
\* src/environment.rs replaces this value. A specification cannot run commands or access files.
IOEnv == <<>>
IOSerialize(value, file, compress) == _Unsupported("IOSerialize")
IODeserialize(file, compressed) == _Unsupported("IODeserialize")
Serialize(value, file, options) == _Unsupported("Serialize")
Deserialize(file, options) == _Unsupported("Deserialize")
IOExec(command) == _Unsupported("IOExec")
IOEnvExec(env, command) == _Unsupported("IOEnvExec")
IOExecTemplate(template, parameters) == _Unsupported("IOExecTemplate")
IOEnvExecTemplate(env, template, parameters) == _Unsupported("IOEnvExecTemplate")
\* It adds negative digits to a negative number, so that the least integer does not overflow.
atoi(text) ==
  LET first == IF Len(text) > 1 /\ SubSeq(text, 1, 1) \in {"+", "-"} THEN 2 ELSE 1
      sign == IF first = 2 /\ SubSeq(text, 1, 1) = "-" THEN -1 ELSE 1
      FindDigits(i) == {digit \in 0..9 : _ToString(digit) = SubSeq(text, i, i)}
  IN CASE _Assert(Len(text) > 0 /\ \A i \in first..Len(text) : FindDigits(i) # {}, <<"atoi needs a decimal integer", text>>) ->
       _FoldLeft(LAMBDA n, i : 10 * n + sign * (CHOOSE digit \in FindDigits(i) : TRUE), 0, _SetToSeq(first..Len(text)))
====
