# The meaning of a typed value

## The problem

`--const` and a suite's `constants` used the syntax of the configuration, where a bare word is a model value. A shell removes the quotation marks of
`--const Isolation="read_committed"`, and TOML those of `sweep = { Isolation = ["serializable", "read_committed"] }`. A model value differs from every string
without an error, so the sweep checked neither value and passed. `True` had been repaired for the same reason, but only as a whole value.
A value could also have no effect at all: within an instance, or for a constant that nothing uses.

## Words

| Option | Why not |
|---|---|
| Refuse every new model value | `Nodes={n1, n2, n3}` is the most common override |
| Refuse a word that is a string literal of the specification | It misses `"serializable"`, which the specification never tests, and refuses the obvious sweep |
| Make every TOML string a TLA+ string | Suites write sets and model values as TOML strings |
| Convert while loading, as for `True` | A saved run is loaded again to rebuild a long trace, and so is a schedule. Their values would change their meaning. |

The client now rewrites the value once, and the run stores the explicit text. The evidence is the kind of the value that the option replaces, which may be the literal body of a
definition. Where that does not decide, the word is refused, and `@word` is the spelling that asks for a model value.

Two rules keep refusals rare. A set that keeps one of its model values may gain any name that does not resemble another constant's model value: `p3` is often a PlusCal label too.
And names that differ only in digits are no misspellings.

## Effect

An override is effective if the formulas of the configuration can call a definition that it replaces. That is a reachability test on the resolved tree, after all overrides, so it also
notices `--const B=2` beside `--const A=1` where only `A` used `B`. `ASSUME N \in Nat` alone is no use. In Murphi the same test runs over the uses of global names.
The test skips the `ALIAS`, messages, and an argument or `LET` definition whose name is never reached; at first those counted, and a sweep passed with identical runs.
A constant that is read but cannot change the result, as in `FALSE /\ N > 0`, still counts as used.

These are doubts and not errors of loading, for two reasons. A script may pass one list of constants to several configurations. And `replay` must accept a schedule after the fix has removed the use of its constant.

TLC does not apply `Op = 1` within the instance from which the root module imports `Op`. A configuration keeps that meaning, with a doubt. `--const` is fleetcheck's own, so it replaces every copy.

## Numbers

None of the 307 rows of the public corpus has a doubt of this kind. At least ten have entries that name nothing, such as `p1 = p1`, so making every unknown name a doubt would have refused them.
Only a name that resembles a declared one is.

## Following a value to its comparisons

An independent, model-run test gave 16 more inputs with a false exit code 0. Half were in the configuration, where TLC passes them too: `Faults = {crash}` for
`"crash" \in Faults`, `Buggy = true`, `Bad = MCBad`. The rules above judge a word by the value that it replaces, and only `C = "s"` counted as a comparison.
More rules about words would not have reached them. The evidence is how the formulas use the value.

So one analysis (`resolve/comparisons.rs`) follows each value through definitions, arguments, bound variables and sets, and lists what it is compared with, and whether
it has any other use. A value is a doubt if it narrowly misses one of those, or if it is only compared and a model value meets only other kinds. Two rules need no comparison,
since a stored value hides its uses: a model value with the name of a definition, and a `--const` that separates a constant from the set that contained it.

"Never equal" alone is no evidence. `Drop = drop` beside `Faults = {crash}` is a disabled fault, and `NoLimit = none` beside `Limit = 5` an unused alternative.

A second test found that `Faults = {crash}` still passed if the specification stored the fault before it compared it with `"crash"`. Doubting every model value
with the name of a string would refuse processes `r1, r2` beside PlusCal labels `r1, r2`. So a coarser pass follows values through variables, fields by name, tuples and
the values of functions, but not their keys. It reports only the exact word, because a misspelling is weak evidence among all the strings of a variable.
It runs only if some model value has the name of a string. The same test had `"sync"` refused beside `"async"`, so opposites are no misspellings.

## Review: a rule without flow

The coarser pass was the third patch, and it still missed a misspelling behind a variable, and a word behind a `LAMBDA`, a `DOMAIN` or `\o`. Every operator that can carry a value
needs a case in such a pass, and a missing case is a silent exit code 0. So it is deleted. The rule now asks only whether the specification *names* the word (`resolve/string_literals.rs`):
a string that occurs in no definition or assumption, or an undeclared model value, is a doubt if it nearly or exactly spells a string of the checked formulas or of another entry.
A missing case now causes a false alarm at worst. A named string is never a misspelling, which ends the alarm for `"phase2a"` beside `"phase2b"`.

| Exception | Why |
|---|---|
| A constant that `ProcSet` uses, beside a string that names a definition | PlusCal processes `p1, p2` beside labels `p1, p2` |
| A model value beside a field name, without any `DOMAIN` | Selecting a field by a model value is an evaluation error anyway |
| One entry lists both spellings; `--const` continues a numbering | The user has seen both |
| A model value of one or two characters that differs in case, or one with another first letter | `a` beside `"A"`; `none` beside PlusCal's `"Done"` |

The price: `Faults = {crash}` beside an unrelated `"crash"` is now a doubt, which two cases of the old test accepted. None of the 307 rows of the public corpus raises it.
The direct analysis stays for what needs a comparison as evidence: a value of the wrong kind, and model values that differ in case. A string that `SubSeq` or `Tail` cuts out is not predicted.

## What was taken back

- At first any text became a string if it replaced one. That turned `'read_committed'`, as a Windows shell passes it, from a syntax error into a string with quotation marks.
- Two values for one name in `--const` were refused at first. The manual promises that the last one counts, and wrappers rely on it.
- `N <- Five` beside `N = 2` was a doubt at first. TLC defines which applies, and a recorded case expects its count, so it is a warning.
