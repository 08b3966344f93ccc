---- MODULE IOUtils ----
\* A specification has no environment variables, and cannot run commands or access files.
IOEnv == <<>>
IOSerialize(value, file, compress) == _Unsupported("IOSerialize")
IODeserialize(file, compressed) == _Unsupported("IODeserialize")
Serialize(value, file, options) == _Unsupported("Serialize")
Deserialize(file, options) == _Unsupported("Deserialize")
IOExec(command) == _Unsupported("IOExec")
IOEnvExec(env, command) == _Unsupported("IOEnvExec")
IOExecTemplate(template, parameters) == _Unsupported("IOExecTemplate")
IOEnvExecTemplate(env, template, parameters) == _Unsupported("IOEnvExecTemplate")
atoi(text) == _Unsupported("atoi")
====
