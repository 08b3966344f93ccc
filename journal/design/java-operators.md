# Operators that TLC runs in Java

This is the third design of the mechanism, so it began with a review of the first two.

| Design | Failure |
|---|---|
| Replace by the names of module and operator | A project's [own `Graphs`](../bugs/tla/own-module-replaced-by-native.md) lost its definitions |
| Replace if one checksum matches, which covers the operator and what it uses in its file | Every other version was evaluated as written in silence. `FoldSeq` ran backwards with all versions before 2026, and `SelectInSubSeq` counted from another index. |

Both had two outcomes for three situations: a published text, an edited text, and an unrelated module. The second design also left out the operators whose latest text
happens to call a built-in one, such as `FoldSeq`.

## The design

Every operator with a Java annotation in any version is built in or refused. The table has a checksum for each single definition of each version.

| Situation | Result |
|---|---|
| The operator and all that its text calls are published | Built in |
| The operator is published, but something that it calls is edited or overridden | Built in, as in TLC, with a doubt |
| The operator is not published, and at least half of its file is | As written, with a doubt |
| Most of the file is not published | As written, with a warning |

Only an operator that the check can call counts. Checksums over an operator with all its callees were rejected: projects copy single files from different years, and the combinations multiply.
An override of `Seq` or `Nat` is exempt, because it only makes the text evaluable.

## Comparison with TLC

The history has 400 commits, counting tagged ones. 1,154 expressions cover every built-in operator, with sequences, records, unnormalized functions, strings and invalid arguments.

- The Java code of five versions from March 2022 to December 2026, each with its own modules, never gave two different values. Older code fails on more arguments. The two oldest were adapted to compile against the current TLC.
- fleetcheck agrees with the latest on 1,151. TLC fails on `LongestCommonPrefix` of `""` and `"a"` (two cases), and its `FoldBag` visits a bag that `@@` has just built in the written order.
- The expressions with a value then ran on all 240 distinct combinations of a module and its imports. 235 agree. Three versions of `Graphs` use `Cardinality` without importing it. Two have the first `FoldBag`, whose text differs from the later Java code; it stays a doubt.
- From May to August 2021 the folds had no Java code, and ran backwards in TLC. Their text is that of later versions, so they get the later values, as in a current TLC.

The guess that each era would need its own implementation was wrong.

## A project's own Java code

TLC loads `Name.class` for the module `Name`, and annotated methods of `tlc2.overrides`. The class path is unknown, so the client searches the module's directory and the libraries.
Refusing any module beside a Java file would hit every checkout of the community modules, and every directory with `tla2tools.jar`. So the search matches operators: by the
annotations of a class or a source, or else by its method names. Matching any string of an annotated class was tried first, and gave three false doubts
in the community modules, whose error messages name other operators. An operator that a later community version moves to Java is thus a doubt too, if its code lies in the library.
