//! The community modules that need no files give the values of the published ones.

use std::path::PathBuf;

use fleetcheck_tla::{Interpreter, SourceFile, load_specification};

const HEADER: &str = r#"EXTENDS Integers, SequencesExt, BagsExt, Graphs, Bitwise, IOUtils
U == INSTANCE UndirectedGraphs
C == INSTANCE Combinatorics
Seqs == UNION {[1..n -> 1..2] : n \in 0..3}
Sets == SUBSET (1..3)
Maps == UNION {[S -> 1..2] : S \in SUBSET {1, 2, 4}}
Relations == [(1..3) \X (1..3) -> BOOLEAN]
Digraphs == [node : {1..3}, edge : SUBSET ((1..3) \X (1..3))] \cup [node : {{}, {1}}, edge : SUBSET {<<1, 1>>, <<1, 2>>}]
Ugraphs == [node : {{}, {1, 2}, 1..3}, edge : SUBSET {{}, {1}, {1, 2}, {2, 3}, {1, 3}, 1..3}]
Pair(a, b) == <<a, b>>
IsOdd(n) == n % 2 = 1"#;

/// Each line has the bounds, and then the expressions that are evaluated for each of their values.
const CASES: &str = r#"
s \in Seqs ; ToSet(s) ; ToBag(s) ; Reverse(s) ; Front(s) ; Last(s) ; Prefixes(s) ; Suffixes(s) ; SubSeqs(s) ; AllSubSeqs(s)
s \in Seqs ; IsSorted(s, <) ; IsSorted(s, <=) ; IsSorted(s, #) ; IsInjective(s) ; FoldLeft(Pair, 0, s) ; FoldSeq(Pair, 0, s)
s \in Seqs, i \in 0..4 ; Remove(s, i) ; ReplaceAll(s, i, 9) ; InsertAt(s, i, 9) ; ReplaceAt(s, i, 9) ; RemoveAt(s, i) ; Cons(i, s) ; Snoc(i, s)
s \in Seqs, t \in Seqs ; IsPrefix(s, t) ; IsStrictPrefix(s, t) ; IsSuffix(s, t) ; IsStrictSuffix(s, t) ; CommonPrefixes({s, t})
s \in Seqs, t \in Seqs ; Zip(s, t) ; Interleave(s, t) ; FlattenSeq(<<s, t, s>>) ; IndexFirstSubSeq(s, t) ; ReplaceSubSeqAt(2, <<9>>, s, t)
s \in {"", "a", "ab", "ba"} ; FlattenSeq(<<s, "c">>) ; IndexFirstSubSeq(s, "cab") ; IsStrictPrefix(s, "ab") ; IsSuffix(s, "ab") ; Front(s)
i \in {0} ; FlattenSeq(<<>>) ; CommonPrefixes({}) ; EmptyGraph ; Graphs(1..2) ; U!UndirectedGraphs(1..2) ; Max({"a", "b"})
i \in -1..4, j \in 0..3 ; SeqMod(i, j) ; zeroPadN(i * 9, j) ; C!choose(i, j) ; C!factorial[j] ; (j & 5) + (j | 4) + (j ^^ 1) + Not(j)
S \in Sets ; SetToSortSeq(S, >) ; SetToAllKPermutations(S) ; TupleOf(S, 2) ; SeqOf(S, 2) ; BoundedSeq(S, 1) ; SumSet(S) ; ProductSet(S)
S \in Sets ; ReduceSet(Pair, S, 0) ; MapThenSumSet(LAMBDA n : n * n, S) ; Max(S) ; Min(S) ; ChooseUnique(S, IsOdd) ; kSubset(2, S)
S \in Sets ; MapThenFoldSet(Pair, 0, IsOdd, Max, S) ; MapThenFoldSet(Pair, 0, LAMBDA n : n, Min, S)
S \in Sets, T \in Sets ; FlattenSet({S, T}) ; SymDiff(S, T) ; Choices({S, T}) ; Injection(S, T) ; Surjection(S, T) ; Bijection(S, T)
S \in Sets, T \in Sets ; ExistsInjection(S, T) ; ExistsSurjection(S, T) ; ExistsBijection(S, T)
f \in Maps ; RestrictDomain(f, IsOdd) ; RestrictValues(f, IsOdd) ; Range(f) ; SumFunction(f) ; AntiFunction(f) ; SumBag(f) ; ProductBag(f)
f \in Maps ; ToSet(f) ; ToBag(f) ; Reverse(f) ; ReplaceAll(f, 1, 9)
f \in Maps, S \in Sets ; Restrict(f, S) ; Inverse(f, DOMAIN f, S) ; Inverse(f, S, 1..2) ; SumFunctionOnSet(f, S)
f \in Maps, g \in Maps ; IsRestriction(f, g) ; Pointwise(f, g, Pair)
f \in Maps, i \in 1..3 ; BagAdd(f, i) ; BagRemove(f, i) ; BagRemoveAll(f, i) ; MapThenFoldBag(Pair, i, IsOdd, Max, f)
G \in Digraphs ; IsDirectedGraph(G) ; Transpose(G) ; IsUndirectedGraph(G) ; SimplePath(G) ; ConnectionsIn(G) ; HasCycle(G) ; IsDag(G)
G \in Digraphs ; Roots(G) ; Leaves(G) ; AllSuccessors(G, {1, 2}) ; AllPredecessors(G, {1, 2}) ; GraphUnion(G, Transpose(G)) ; <<1, 2, 1>> \in Path(G)
G \in [node : {1..2}, edge : SUBSET ((1..2) \X (1..2))] ; DirectedSubgraph(G) ; UndirectedSubgraph(G) ; <<>> \in Path(G)
G \in Digraphs, n \in {1, 4} ; IsTreeWithRoot(G, n) ; Successors(G, n) ; Predecessors(G, n) ; Ancestors(G, n) ; Descendants(G, n) ; InDegree(G, n) ; OutDegree(G, n)
G \in Digraphs, S \in {{2}, {1, 2}, {2, 3}, {2, 3, 4}} ; IsBipartiteWithPartitions(G, {1}, S)
G \in Ugraphs ; U!IsUndirectedGraph(G) ; U!IsLoopFreeUndirectedGraph(G) ; U!UndirectedSubgraph(G) ; U!IsStronglyConnected(G) ; <<1, 2, 3>> \in U!Path(G)
R \in Relations ; TransitiveClosure(R, 1..3) ; ReflexiveTransitiveClosure(R, 1..3) ; TransitiveClosure(R, 1..2) ; IsConnected(R, 1..3)
"#;

const RELATION_PROPERTIES: &str = "Reflexive Irreflexive Symmetric AntiSymmetric Asymmetric Transitive \
    StrictlyPartiallyOrdered PartiallyOrdered StrictlyTotallyOrdered TotallyOrdered";

/// Returns each value of `bounds` with the text of `expression`, or `None` where that fails.
fn evaluate_cases(
    bounds: &str,
    expression: &str,
    library: Option<&PathBuf>,
) -> Vec<(String, Option<String>)> {
    let names = Vec::from_iter(
        bounds
            .split(r"\in")
            .filter_map(|it| it.strip_suffix(' ')?.rsplit(' ').next()),
    )
    .join(", ");
    let create_file = |name: &str, text| SourceFile {
        name: format!("{name}.tla"),
        text,
    };
    let text = format!(
        "---- MODULE Main ----\n{HEADER}\nArguments == {{<<{names}>> : {bounds}}}\nResult({names}) == {expression}\n===="
    );
    let find_module = &mut |name: &str| {
        let text =
            library.and_then(|it| std::fs::read_to_string(it.join(format!("{name}.tla"))).ok());
        Ok(text.map(|text| create_file(name, text)))
    };
    let (root, config) = (create_file("Main", text), SourceFile::default());
    let specification = load_specification(
        root,
        config,
        &Default::default(),
        find_module,
        &Default::default(),
    );
    let specification = specification.unwrap_or_else(|error| panic!("{error}"));
    let interpreter = Interpreter::new(&specification);
    let [arguments, result] = ["Arguments", "Result"].map(|name| {
        specification
            .definitions
            .iter()
            .rfind(|it| it.name == name)
            .unwrap()
    });
    let fleetcheck_tla::Value::Set(ref tuples) = interpreter
        .evaluate(&arguments.body, &[], None, None)
        .unwrap()
    else {
        panic!("`{bounds}` gives no set");
    };
    Vec::from_iter(tuples.iter().map(|tuple| {
        let fleetcheck_tla::Value::Tuple(values) = tuple else {
            panic!("{tuple} is no tuple");
        };
        let bindings = Vec::from_iter(
            result
                .parameters
                .iter()
                .copied()
                .zip(values.iter().cloned()),
        );
        let value = interpreter.evaluate(&result.body, &bindings, None, None);
        (tuple.to_string(), value.ok().map(|it| it.to_string()))
    }))
}

#[test]
fn a_community_module_needs_no_file() {
    let expression = "<<SetToSortSeq(S, >), Last(SetToSeq(S)), FoldSet(+, 0, S), SumBag(ToBag(<<2, 2>>)), 6 & 3, MapThenFoldBag(+, 0, LAMBDA n : n * n, Max, ToBag(<<3, 3, 1>>))>>";
    let expected = (
        "<<{1, 3}>>".to_owned(),
        Some("<<<<3, 1>>, 3, 4, 4, 2, 19>>".to_owned()),
    );
    assert_eq!(
        evaluate_cases(r"S \in {{1, 3}}", expression, None),
        [expected]
    );
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn each_operator_has_the_values_and_the_failures_of_the_published_one() {
    let library = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap())
        .join("tla/tlaplus_CommunityModules");
    let relation_cases = (RELATION_PROPERTIES.split(' ')).map(|name| {
        format!(r"R \in Relations ; Is{name}(R, 1..3) ; Is{name}Under(LAMBDA a, b : R[a, b], 1..3)")
    });
    let mut differences = Vec::new();
    for line in CASES.trim().lines().map(String::from).chain(relation_cases) {
        let (bounds, expressions) = line.split_once(" ; ").unwrap();
        for expression in expressions.split(" ; ") {
            let [expected, actual] =
                [Some(&library), None].map(|it| evaluate_cases(bounds, expression, it));
            let difference = expected
                .iter()
                .zip(&actual)
                .find(|(expected, actual)| expected != actual);
            differences.extend(difference.map(|(expected, actual)| {
                format!("{expression}: {expected:?}, but {:?}", actual.1)
            }));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
