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
