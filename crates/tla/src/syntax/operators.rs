//! Spellings and precedences of operators, from section 15.2.1 of "Specifying Systems".

use std::collections::HashMap;
use std::sync::LazyLock;

/// Each line has the canonical spelling, then its synonyms.
const SPELLINGS: &str = r"
/\ \land ∧
\/ \lor ∨
~ \lnot \neg ¬
=> ⇒ ⟹
<=> \equiv ≡ ⇔ ⟺
~> ↝ ⇝
-+-> ⇸ ⥅
[] □
<> ◇ ⋄
# /= ≠
<= =< \leq ≤
>= \geq ≥
\in ∈
\notin ∉
\cup \union ∪
\cap \intersect ∩
\subseteq ⊆
\subset ⊂
\supseteq ⊇
\supset ⊃
\X \times ×
\o \circ ∘
\div ÷
\cdot ⋅
\oplus (+) ⊕
\ominus (-) ⊖
\odot (.) ⊙
\oslash (/) ⊘
\otimes (\X) ⊗
\approx ≈
\asymp ≍
\cong ≅
\doteq ≐
\gg ≫
\ll ≪
\prec ≺
\preceq ⪯
\succ ≻
\succeq ⪰
\propto ∝
\sim ∼
\simeq ≃
\sqsubset ⊏
\sqsubseteq ⊑
\sqsupset ⊐
\sqsupseteq ⊒
\sqcap ⊓
\sqcup ⊔
\uplus ⊎
\wr ≀
\bigcirc ◯
\bullet ●
\star ⋆
|- ⊢
|= ⊨
-| ⊣
=| ⫤
:= ≔
::= ⩴
.. ‥
... …
|| ‖
!! ‼
?? ⁇
^+ ⁺
== ≜
<- ← ⟵
-> → ⟶
|-> ↦ ⟼
<< ⟨ 〈
>> ⟩ 〉
>>_ ⟩_ 〉_
:: ∷
\A \forall ∀
\E \exists ∃
\AA ∀∀
\EE ∃∃
";

const OTHER_SYMBOLS: &str = r"( ) [ ] ]_ { } , : . ! @ ' -. = < > \ + ++ - -- * ** / // % %% ^ ^^ ^* ^#
    & && | $ $$ ## @@ :> <:";

/// Maps each spelling to the canonical one.
pub static SYMBOLS: LazyLock<HashMap<&str, &str>> = LazyLock::new(|| {
    let synonyms = SPELLINGS.lines().flat_map(|line| {
        let canonical = line.split(' ').next().unwrap_or_default();
        line.split_whitespace().map(move |text| (text, canonical))
    });
    let others = OTHER_SYMBOLS.split_whitespace().map(|text| (text, text));
    synonyms.chain(others).collect()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fixity {
    Prefix,
    Infix,
    LeftAssociative,
}

#[derive(Clone, Copy, Debug)]
pub struct Operator {
    pub name: &'static str,
    pub lowest_precedence: u8,
    pub highest_precedence: u8,
    pub fixity: Fixity,
}

impl Operator {
    pub fn find_prefix(symbol: &'static str) -> Option<Self> {
        let (name, lowest_precedence, highest_precedence) = match symbol {
            "~" => (symbol, 4, 4),
            "ENABLED" | "UNCHANGED" | "[]" | "<>" => (symbol, 4, 15),
            "SUBSET" | "UNION" => (symbol, 8, 8),
            "DOMAIN" => (symbol, 9, 9),
            "-" | "-." => ("-.", 12, 12),
            _ => return None,
        };
        Some(Self {
            name,
            lowest_precedence,
            highest_precedence,
            fixity: Fixity::Prefix,
        })
    }

    pub fn find_infix(name: &'static str) -> Option<Self> {
        use Fixity::{Infix, LeftAssociative};
        let (lowest_precedence, highest_precedence, fixity) = match name {
            "=>" => (1, 1, Infix),
            "<=>" | "~>" | "-+->" => (2, 2, Infix),
            r"/\" | r"\/" => (3, 3, LeftAssociative),
            "=" | "#" | "<" | ">" | "<=" | ">=" | "-|" | "::=" | ":=" | "=|" | "|-" | "|="
            | r"\approx" | r"\asymp" | r"\cong" | r"\doteq" | r"\gg" | r"\in" | r"\notin"
            | r"\ll" | r"\prec" | r"\preceq" | r"\propto" | r"\sim" | r"\simeq" | r"\sqsubset"
            | r"\sqsubseteq" | r"\sqsupset" | r"\sqsupseteq" | r"\subset" | r"\subseteq"
            | r"\succ" | r"\succeq" | r"\supset" | r"\supseteq" => (5, 5, Infix),
            r"\cdot" => (5, 14, LeftAssociative),
            "@@" => (6, 6, LeftAssociative),
            ":>" | "<:" => (7, 7, Infix),
            r"\" => (8, 8, Infix),
            r"\cap" | r"\cup" => (8, 8, LeftAssociative),
            ".." | "..." => (9, 9, Infix),
            "!!" => (9, 13, Infix),
            "##" | "$" | "$$" | "??" | r"\sqcap" | r"\sqcup" | r"\uplus" => {
                (9, 13, LeftAssociative)
            }
            r"\wr" => (9, 14, Infix),
            "+" | "++" | r"\oplus" => (10, 10, LeftAssociative),
            "%" => (10, 11, Infix),
            "%%" | "|" | "||" => (10, 11, LeftAssociative),
            r"\X" => (10, 13, LeftAssociative),
            "-" | "--" | r"\ominus" => (11, 11, LeftAssociative),
            "&" | "&&" | "*" | "**" | r"\odot" | r"\otimes" | r"\bigcirc" | r"\bullet" | r"\o"
            | r"\star" => (13, 13, LeftAssociative),
            "/" | "//" | r"\div" | r"\oslash" => (13, 13, Infix),
            "^" | "^^" => (14, 14, Infix),
            _ => return None,
        };
        Some(Self {
            name,
            lowest_precedence,
            highest_precedence,
            fixity,
        })
    }
}

pub fn is_postfix(symbol: &str) -> bool {
    matches!(symbol, "'" | "^+" | "^*" | "^#")
}

pub fn is_operator(symbol: &'static str) -> bool {
    Operator::find_infix(symbol).is_some()
        || Operator::find_prefix(symbol).is_some()
        || is_postfix(symbol)
}
