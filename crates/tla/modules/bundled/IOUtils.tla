---- MODULE IOUtils ----
LOCAL INSTANCE TLC
LOCAL INSTANCE Integers
LOCAL INSTANCE Sequences
LOCAL INSTANCE SequencesExt
\* The definitions in ../community/IOUtils.tla replace these.
IOEnv == _Unsupported("IOEnv")
IOSerialize(value, file, compress) == _Unsupported("IOSerialize")
IODeserialize(file, compressed) == _Unsupported("IODeserialize")
Serialize(value, file, options) == _Unsupported("Serialize")
Deserialize(file, options) == _Unsupported("Deserialize")
IOExec(command) == _Unsupported("IOExec")
IOEnvExec(env, command) == _Unsupported("IOEnvExec")
IOExecTemplate(template, parameters) == _Unsupported("IOExecTemplate")
IOEnvExecTemplate(env, template, parameters) == _Unsupported("IOEnvExecTemplate")
atoi(text) == _Unsupported("atoi")

zeroPadN(n, width) == FoldLeft(LAMBDA text, i : "0" \o text, ToString(n), SetToSeq(1..(width - Len(ToString(n)))))
====
