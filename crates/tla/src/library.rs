//! The modules that are built in.

/// A module in which the native operators, such as `_FoldLeft`, are in scope.
pub(crate) struct BuiltinModule {
    pub name: &'static str,
    pub text: &'static str,
    /// The tokens of TLC's version of the module, in the order in which TLC sorts strings with
    /// their text.
    pub ranked_names: &'static str,
}

macro_rules! list_modules {
    ($directory:literal; $($name:literal $(: $ranked_names:literal)?),* $(,)?) => {
        &[$(BuiltinModule {
            name: $name,
            text: include_str!(concat!($directory, $name, ".tla")),
            ranked_names: concat!($name, " " $(, $ranked_names)?),
        }),*]
    };
}

/// The text that TLC ranks before the tokens of any module, in its order.
pub(crate) const PREDEFINED_SYMBOLS: &str = r"STRING FALSE TRUE BOOLEAN = /= . ' \lnot \neg \land \lor \equiv => SUBSET UNION
    DOMAIN \subseteq \in \notin \ \intersect \union \times ~> [] <> ENABLED
    UNCHANGED \cdot -+-> $SetEnumerate [ ^ / * - -. + ^+ ^* ^# < \leq > \geq ... ..
    | || && & $$ $ ?? %% % ## ++ -- ** // ^^ @@ !! |- |= -| =| <: :> := ::= \oplus
    \ominus \odot \oslash \otimes \uplus \sqcap \sqcup \div \wr \star \o \bigcirc
    \bullet \prec \succ \preceq \succeq \sim \simeq \ll \gg \asymp \subset \supset
    \supseteq \approx \cong \sqsubset \sqsubseteq \sqsupset \sqsupseteq \doteq
    \propto ~ ¬ □ ◇ /\ ∧ \/ ∨ <=> ≡ ⇔ # ≠ <= =< ≤ >= ≥ \X × \cap ∩ \cup ∪ \circ ∘
    (+) ⊕ (-) ⊖ (.) ⊙ (/) ⊘ (\X) ⊗ ≈ ≔ ≍ ◯ ⩴ ● ⋅ ≅ ÷ ≐ ‥ … ‼ ≫ ⇒ ∈ ⫤ ↝ ≪ ⊣ ∉ ⇸ ≺ ⪯ ∝
    ⁇ ⊨ ⊢ ∼ ≃ ⊓ ⊔ ⊏ ⊑ ⊐ ⊒ ⋆ ⊂ ⊆ ≻ ⪰ ⊃ ⊇ ⊎ ‖ ≀ ⁺ @";

/// A file of the same name takes precedence, but its native operators are still those of this list.
pub(crate) const STANDARD_MODULES: &[BuiltinModule] = list_modules!["../modules/";
    "Naturals": "Nat == { } a b CHOOSE n :",
    "Integers": "EXTENDS Naturals Int == { } a 0",
    "Reals": r"EXTENDS Integers Real == a b CHOOSE m : Infinity i ( ) \A r",
    "Sequences": "LOCAL INSTANCE Naturals Seq ( S ) == { 1 n -> ] : Nat } Len s CHOOSE t i |-> IF
        THEN ELSE Append e << >> Head Tail CASE SubSeq m SelectSeq Test _ LET F 0 IN",
    "FiniteSets": r"LOCAL INSTANCE Naturals Sequences IsFiniteSet ( S ) == \E seq Seq : \A s n 1 Len
        ] Cardinality LET CS T IF { } THEN 0 ELSE CHOOSE x IN",
    "Bags": r"LOCAL INSTANCE Naturals IsABag ( B ) == -> { n Nat : 0 } ] BagToSet SetToBag S e
        |-> 1 BagIn EmptyBag B1 B2 IF THEN ELSE LET IN d Sum f DSum elt CHOOSE BagUnion
        \A SubBag RemoveFromDom x y Combine BagSet i Biggest Range r s RSB BB << >>
        BagOfAll F _ BagCardinality CopiesIn",
    "TLC": r"LOCAL INSTANCE Naturals Sequences FiniteSets Print ( out val ) == PrintT Assert
        IF THEN ELSE CHOOSE v : JavaTime n Nat TLCGet i TLCSet d e x { } |-> ] f g
        Permutations S -> \A w \E SortSeq s Op _ LET Perm p 1 Len j IN RandomElement Any
        ToString a b TLCEval",
    "TLCExt": "LOCAL INSTANCE TLC Integers AssertEq ( a b ) == IF THEN PrintT ELSE AssertError
        err exp LET e CHOOSE : s IN Assert TLCGetOrDefault key defaultVal n TLCGetAndSet
        Op _ val oldVal v { } TLCSet CounterExample ToTrace CE TLCModelValue str
        ToString TLCDefer expression TLCNoOp PickSuccessor bool TLCCache closure TLCFP
        var i Int TLCEvalDefinition definitionName",
    "Randomization": "LOCAL INSTANCE Naturals FiniteSets RandomSubset ( k S ) == CHOOSE T :
        Cardinality RandomSetOfSubsets n TestRandomSetOfSubsets i 1 5 |-> ]",
    "Json": "LOCAL INSTANCE Sequences FiniteSets TLC ( F D ) == d ToString ] RECURSIVE _ LET
        CHOOSE : IN IF THEN { } ELSE IsFiniteSet ToJson value ToJsonArray ToJsonObject
        JsonSerialize absoluteFilename JsonDeserialize val ndJsonSerialize
        ndJsonDeserialize",
    "RealTime": r"EXTENDS Reals VARIABLE now RTBound ( A v D E ) == LET t IF << >>_ THEN 0 ELSE ]_
        >> IN \EE : RTnow { r Real } \A WF_",
    "Toolbox": "LOCAL INSTANCE Naturals FiniteSets TLC _TETrace == CHOOSE f ( Nat { 0 } ) -> ] :
        Cardinality _TEPosition IF TLCGet THEN ELSE 1",
    "TLAPS",
];

/// The operators of the standard modules that TLC evaluates by their definition in the module's file.
pub(crate) const NON_NATIVE_OPERATORS: &[&str] = &[
    "Real",
    "Infinity",
    "/",
    "SubBag",
    "AssertEq",
    "TLCGetAndSet",
    "_TETrace",
    "_TEPosition",
];

/// Definitions that replace those with the same name and arity in a module of the same name, if
/// [`crate::community`] recognizes them. They stand for the operators that TLC implements in Java.
pub(crate) const COMMUNITY_OVERRIDES: &[BuiltinModule] = list_modules!["../modules/community/";
    "BagsExt", "Bitwise", "CBOR", "CSV", "Combinatorics", "DyadicRationals", "FiniteSetsExt",
    "Functions", "GraphViz", "Graphs", "IOUtils", "SVG", "SequencesExt",
    "Statistics", "UndirectedGraphs", "VectorClocks",
];

/// Modules that only [`COMMUNITY_OVERRIDES`] import. They replace nothing in a file of the same name.
pub(crate) const HELPER_MODULES: &[BuiltinModule] =
    list_modules!["../modules/community/"; "GraphSearch"];

/// The community modules for a specification that has no file with their name. [`COMMUNITY_OVERRIDES`] apply to them.
const BUNDLED_MODULES: &[BuiltinModule] = list_modules!["../modules/bundled/";
    "BagsExt": "Bags Integers Folds BagAdd B x e 1 BagRemove BagRemoveAll MapThenFoldBag op base f choose
        handle pow n Nat 0 MapThenFoldSet S FoldBag SumBag y ProductBag",
    "Bitwise": "Integers And x y n m exp 2 0 1 Or xdm ydm Xor NotR Not a shiftR pos odd z",
    "Combinatorics": "Naturals factorial n Nat 0 1 choose k",
    "FiniteSetsExt": "Integers FiniteSets Folds Functions FoldSet op base set MapThenFoldSet x s SumSet 0
        ProductSet y 1 ReduceSet acc MapThenSumSet FlattenSet S SymDiff A B Quantify P Cardinality
        kSubset k Max Min Choices Sets ChoiceFunction Ts f T Range ChooseUnique",
    "Folds": "MapThenFoldSet op base f choose S iter s x",
    "Functions": "Integers Folds Restrict f S x RestrictDomain Test RestrictValues IsRestriction narrow wide
        Range Pointwise g T e Inverse t s AntiFunction IsInjective a b Injection M Surjection
        Bijection ExistsInjection ExistsSurjection ExistsBijection FoldFunctionOnSet op base fun
        indices MapThenFoldSet i FoldFunction SumFunctionOnSet 0 SumFunction",
    "Graphs": "Naturals Sequences FiniteSets SequencesExt Relation IsDirectedGraph G node edge
        DirectedSubgraph H Transpose e 2 1 IsUndirectedGraph UndirectedSubgraph Path p Seq i Len
        SimplePath j AreConnectedIn m n IsStronglyConnected ConnectionsIn C N u Cu IsTreeWithRoot r
        f GraphUnion IsBipartiteWithPartitions U V HasCycle IsDag Successors AllSuccessors S
        Predecessors AllPredecessors Ancestors EdgeRelation TransitiveClosure Descendants InDegree
        Cardinality OutDegree Roots Leaves EmptyGraph",
    "IOUtils": "TLC Integers Sequences SequencesExt IOSerialize val absoluteFilename compress IODeserialize
        compressed Serialize value dest options r exitValue Int stdout STRING stderr Deserialize src
        IOExec command IOEnvExec env IOExecTemplate commandTemplate parameters IOEnvExecTemplate
        IOEnv atoi str i ToString zeroPadN n width s padLen Len zeros 1 FoldLeft acc z",
    "Relation": "Naturals FiniteSets IsReflexive R S x IsReflexiveUnder op p 1 2 IsIrreflexive
        IsIrreflexiveUnder IsSymmetric y IsSymmetricUnder IsAntiSymmetric IsAntiSymmetricUnder
        IsAsymmetric IsAsymmetricUnder IsTransitive z IsTransitiveUnder IsStrictlyPartiallyOrdered
        IsStrictlyPartiallyOrderedUnder IsPartiallyOrdered IsPartiallyOrderedUnder
        IsStrictlyTotallyOrdered IsStrictlyTotallyOrderedUnder IsTotallyOrdered
        IsTotallyOrderedUnder TransitiveClosure N Cardinality trcl n Nat 0
        ReflexiveTransitiveClosure IsConnected rtrcl",
    "SequencesExt": "Sequences Naturals FiniteSets FiniteSetsExt Folds Functions Bags TLC ToSet s i ToBag x Range
        Cardinality SetToSeq S f 1 IsInjective SetToSeqs D j SetToSortSeq op SortSeq
        SetToAllKPermutations TupleOf set n SeqOf m 0 BoundedSeq Contains e Len IsSorted Reverse
        Remove SelectSeq t ReplaceAll old new SelectInSeq seq Test I Min SelectInSubSeq from to
        SelectLastInSeq Max SelectLastInSubSeq InsertAt SubSeq ReplaceAt RemoveAt RemoveFirst v
        RemoveFirstMatch Cons elt Snoc Append Front Last IsPrefix IsStrictPrefix IsSuffix
        IsStrictSuffix Prefixes l CommonPrefixes P prefix LongestCommonPrefix longest other Suffixes
        SeqMod a b FoldSeq base FoldFunction FoldLeft MapThenFoldSet y FoldRight FoldLeftDomain
        FoldRightDomain FlattenSeq seqs flatten Zip Interleave u SubSeqs AllSubSeqs IndexFirstSubSeq
        last ReplaceSubSeqAt r suffix ReplaceFirstSubSeq ReplaceAllSubSeqs z match comp p q R T g",
    "UndirectedGraphs": "Naturals Sequences SequencesExt FiniteSets Folds Functions IsUndirectedGraph G node edge e a
        b IsLoopFreeUndirectedGraph UndirectedSubgraph H Path p Seq i 1 Len SimplePath j
        AreConnectedIn m n ConnectedComponents IsCC S T IsStronglyConnected s t",
];

/// As [`BUNDLED_MODULES`], for those whose operators are all refused.
const BUNDLED_OVERRIDES: &[BuiltinModule] = list_modules!["../modules/community/";
    "CBOR": "TLC ToCBOR value Assert FromCBOR bytes CBORSerialize absoluteFilename CBORDeserialize",
    "CSV": "TLC Integers CSVWrite template val file CSVWriteRecord record delim headers CSVRead columns
        delimiter CSVRecords n Nat",
    "GraphViz": "DotDiGraph G VL EL",
];

pub(crate) fn find_bundled_module(name: &str) -> Option<&'static BuiltinModule> {
    (BUNDLED_MODULES.iter().chain(BUNDLED_OVERRIDES)).find(|it| it.name == name)
}
