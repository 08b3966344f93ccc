//! The grammar of Rumur's dialect and of CMurphi's types. Every cycle of rules passes through `nested`,
//! which bounds the recursion, and no two alternatives parse the same nested input, which keeps parsing linear.

use fleetcheck_model::FairnessKind;

use super::ast::*;
use super::lexer::{Token, TokenKind, parse_integer};
use super::tokens::{SyntaxError, TokenStream};
use crate::typed::{BinaryOperator, UnaryOperator};

/// `tokens` ends with [`TokenKind::End`].
pub fn parse_tokens(tokens: &[Token]) -> Result<Vec<Item>, SyntaxError> {
    let stream = TokenStream::new(tokens);
    let result = murphi::model(&stream, &stream);
    match stream.get_fatal_error() {
        Some(error) => Err(error),
        None => result.map_err(|error| stream.describe_error(&error)),
    }
}

fn combine_operands(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    left.append_operand(Operator::Binary(operator), right)
}

/// Resolves `\"` and `\\`. Other backslashes stay.
fn unescape_string(text: &str) -> String {
    let parts: Vec<_> = text
        .split(r"\\")
        .map(|part| part.replace(r#"\""#, "\""))
        .collect();
    parts.join(r"\")
}

peg::parser! {
    grammar murphi<'a>(stream: &TokenStream<'a>) for TokenStream<'a> {
        use BinaryOperator::*;

        // Combinators and tokens.

        rule nested<T>(inner: rule<T>) -> T
            = enter() result:inner()? {? stream.leave_nesting(); result.ok_or("") }
        rule enter() = index:position!() {? stream.enter_nesting(index) }

        rule spanned<T>(inner: rule<T>) -> Spanned<T>
            = start:position!() node:inner() end:position!() {
                Spanned { node, span: stream.get_span(start, end) }
            }

        rule reject(pattern: rule<()>, message: &str)
            = found:quiet!{spanned(&pattern)} {? Err(stream.abort_parse(found.span, message.to_owned())) }

        rule token(kind: TokenKind) -> Token<'a> = quiet!{[token if token.kind == kind]}

        /// An identifier that is a keyword only in some contexts, or only in CMurphi.
        rule word(text: &str) = [token if token.kind == TokenKind::Identifier && token.text.eq_ignore_ascii_case(text)]

        rule name() -> Name
            = token:token(TokenKind::Identifier) { Spanned { node: token.text.to_owned(), span: token.span } }
            / expected!("a name")

        rule string() -> String
            = token:token(TokenKind::String) { unescape_string(token.text) } / expected!("a string")

        rule integer() -> i64
            = token:token(TokenKind::Number) {?
                parse_integer(token.text).map_err(|message| stream.abort_parse(token.span, message))
            }

        rule list<T>(element: rule<T>) -> Vec<T> = elements:(element() ++ ",") ","? { elements }

        rule binding<T>(value: rule<T>) -> NameGroup<T>
            = names:list(<name()>) ":" value:value() ";"* { NameGroup { names, value } }

        rule end(closer: rule<()>) = "end" / quiet!{closer()}

        // Expressions, from the lowest precedence to the highest.

        rule expression() -> Expression = nested(<conditional()>)

        rule conditional() -> Expression
            = condition:implication() branches:(quiet!{"?"} a:expression() ":" b:expression() { (a, b) })? {
                let Some((if_true, if_false)) = branches else { return condition };
                let span = condition.span.extend_to(if_false.span);
                Spanned { node: ExpressionKind::Conditional(Box::new([condition, if_true, if_false])), span }
            }

        rule implication() -> Expression
            = left:logical() right:(
                quiet!{"->"} right:logical() reject(<"->">, "`->` is not associative; add parentheses")? { right }
            )? {
                match right {
                    Some(right) => left.append_operand(Operator::Implies, right),
                    None => left,
                }
            }

        rule logical() -> Expression = precedence! {
            left:(@) quiet!{"||"} right:@ { left.append_operand(Operator::Or, right) }
            --
            left:(@) quiet!{"&&"} right:@ { left.append_operand(Operator::And, right) }
            --
            left:(@) quiet!{"|"} right:@ { combine_operands(left, BitOr, right) }
            --
            left:(@) quiet!{"^"} right:@ { combine_operands(left, BitXor, right) }
            --
            left:(@) quiet!{"&"} right:@ { combine_operands(left, BitAnd, right) }
            --
            operand:comparison() { operand }
        }

        rule comparison_operator() -> BinaryOperator = quiet!{
            "=" { Equal } / "!=" { NotEqual } / "<" { Less } / "<=" { LessOrEqual }
            / ">" { Greater } / ">=" { GreaterOrEqual }
        }

        rule comparison() -> Expression
            = left:arithmetic() link:(
                operator:comparison_operator() right:arithmetic()
                reject(<comparison_operator() {}>, "comparisons do not chain; combine them with `&`")?
                { (operator, right) }
            )? {
                match link {
                    Some((operator, right)) => combine_operands(left, operator, right),
                    None => left,
                }
            }

        rule arithmetic() -> Expression = precedence! {
            left:(@) operator:quiet!{"<<" { ShiftLeft } / ">>" { ShiftRight }} right:@ {
                combine_operands(left, operator, right)
            }
            --
            left:(@) operator:quiet!{"+" { Add } / "-" { Subtract }} right:@ {
                combine_operands(left, operator, right)
            }
            --
            left:(@) operator:quiet!{"*" { Multiply } / "/" { Divide } / "%" { Remainder }} right:@ {
                combine_operands(left, operator, right)
            }
            --
            operand:operand() { operand }
        }

        rule operand() -> Expression = spanned(<operand_kind()>) / expected!("an expression")

        rule operand_kind() -> ExpressionKind
            = &token(TokenKind::Identifier) kind:(
                filter:filter("multisetcount") { ExpressionKind::MultisetCount(filter.0, Box::new(filter.1)) }
                / call:call() { ExpressionKind::Call(call) }
                / designator()
            ) { kind }
            / value:integer() { ExpressionKind::Integer(value) }
            / value:quiet!{"true" { true } / "false" { false }} { ExpressionKind::Boolean(value) }
            / quiet!{"("} inner:expression() ")" { ExpressionKind::Parenthesized(Box::new(inner)) }
            / quiet!{"+"} inner:nested(<operand()>) { ExpressionKind::Parenthesized(Box::new(inner)) }
            / quiet!{"!"} inner:nested(<comparison()>) { ExpressionKind::Unary(UnaryOperator::Not, Box::new(inner)) }
            / operator:quiet!{"-" { UnaryOperator::Negate } / "~" { UnaryOperator::BitNot }}
                inner:nested(<operand()>) { ExpressionKind::Unary(operator, Box::new(inner)) }
            / quiet!{"forall"} kind:quantified(ExpressionKind::Forall, false) end(<"endforall">) { kind }
            / quiet!{"exists"} kind:quantified(ExpressionKind::Exists, false) end(<"endexists">) { kind }
            / quiet!{"isundefined"} "(" inner:spanned(<designator()>) ")" {
                ExpressionKind::IsUndefined(Box::new(inner))
            }

        rule call() -> Call
            = name:name() quiet!{"("} arguments:list(<expression()>)? ")" {
                Call { name, arguments: arguments.unwrap_or_default() }
            }

        rule designator() -> ExpressionKind
            = name:name() selectors:spanned(<selector()>)* { ExpressionKind::Designator(name, selectors) }

        rule selector() -> Selector
            = quiet!{"."} name:name() { Selector::Field(name) }
            / quiet!{"["} index:expression() "]" { Selector::Index(index) }

        rule quantifier(is_chained: bool) -> Quantifier
            = name:name() domain:spanned(<domain()>) { Quantifier { name, domain, is_chained } }

        rule quantified(create: fn(Box<Quantifier>, Box<Expression>) -> ExpressionKind, is_chained: bool) -> ExpressionKind
            = quantifier:quantifier(is_chained) body:(
                "do" body:expression() { body }
                / quiet!{";"} inner:nested(<spanned(<quantified(create, true)>)>) { inner }
            ) { create(Box::new(quantifier), Box::new(body)) }

        rule for_loop(is_chained: bool) -> StatementKind
            = quantifier:quantifier(is_chained) body:(
                "do" body:statements() { body }
                / quiet!{";"} inner:nested(<spanned(<for_loop(true)>)>) { vec![inner] }
            ) { StatementKind::For(Box::new(quantifier), body) }

        rule selection() -> Selection = name:name() ":" multiset:expression() { Selection { name, multiset } }

        /// `operation(name: multiset, predicate)`. No call has a colon after its first name.
        rule filter(operation: &str) -> (Box<Selection>, Expression)
            = quiet!{word(operation) "(" &(name() ":")} selection:selection() "," predicate:expression() ")" {
                (Box::new(selection), predicate)
            }

        rule domain() -> Domain
            = ":" domain:type_expression() { Domain::Type(domain) }
            / ":=" from:expression() "to" to:expression() step:("by" step:expression() { Box::new(step) })? {
                Domain::Interval { from, to, step }
            }

        // Types and declarations.

        rule type_expression() -> Type = nested(<spanned(<type_kind()>)>)

        rule type_kind() -> TypeKind
            = "boolean" { TypeKind::Boolean }
            / "enum" "{" members:list(<name()>) "}" { TypeKind::Enum(members) }
            / "scalarset" "(" size:expression() ")" { TypeKind::Scalarset(Box::new(size)) }
            / "record" fields:binding(<type_expression()>)* end(<"endrecord">) { TypeKind::Record(fields) }
            / "array" "[" index:type_expression() "]" "of" element:type_expression() {
                TypeKind::Array { index: Box::new(index), element: Box::new(element) }
            }
            / quiet!{word("union") "{"} members:list(<type_expression()>) "}" { TypeKind::Union(members) }
            / quiet!{word("multiset") "["} capacity:expression() "]" "of" element:type_expression() {
                TypeKind::Multiset { capacity: Box::new(capacity), element: Box::new(element) }
            }
            / !quiet!{word("multiset") "["} reject(<word("real") &real_arguments()>, "real types are not supported; use an integer range of scaled values")?
                low:expression() ".." high:expression() { TypeKind::Range(Box::new([low, high])) }
            / name:name() { TypeKind::Named(name) }

        /// A call that is not the lower bound of a range.
        rule real_arguments() = "(" (!")" [_])* ")" !".."

        rule section() -> Section
            = quiet!{"const"} bindings:binding(<expression()>)* { Section::Constants(bindings) }
            / quiet!{"type"} bindings:binding(<type_expression()>)* { Section::Types(bindings) }
            / quiet!{"var"} bindings:binding(<type_expression()>)* { Section::Variables(bindings) }

        // Statements.

        rule statements() -> Vec<Statement>
            = quiet!{";"*} statements:(statement() ** (";"+)) ";"* { statements }

        rule statement() -> Statement = nested(<spanned(<statement_kind()>)>) / expected!("a statement")

        rule statement_kind() -> StatementKind
            = &token(TokenKind::Identifier) kind:(
                filter:filter("multisetremovepred") { StatementKind::MultisetRemovePred(filter.0, filter.1) }
                / call:call() { StatementKind::Call(call) }
                / target:spanned(<designator()>) ":=" value:expression() { StatementKind::Assign(target, value) }
            ) { kind }
            / quiet!{"if"} branches:(branch() ++ "elsif") otherwise:otherwise() end(<"endif">) {
                StatementKind::If(branches, otherwise)
            }
            / quiet!{"switch"} value:expression() cases:case()* otherwise:otherwise() end(<"endswitch">) {
                StatementKind::Switch(value, cases, otherwise)
            }
            / quiet!{"for"} kind:for_loop(false) end(<"endfor">) { kind }
            / quiet!{"while"} condition:expression() "do" body:statements() end(<"endwhile">) {
                StatementKind::While(condition, body)
            }
            / quiet!{"alias"} aliases:binding(<expression()>)* "do" body:statements() end(<"endalias">) {
                StatementKind::Alias(aliases, body)
            }
            / quiet!{"clear"} target:spanned(<designator()>) { StatementKind::Clear(target) }
            / quiet!{"undefine"} target:spanned(<designator()>) { StatementKind::Undefine(target) }
            / quiet!{"return"} value:expression()? { StatementKind::Return(value) }
            / quiet!{"error"} message:string() { StatementKind::Error(message) }
            / quiet!{"put"} value:(string() { None } / value:expression() { Some(value) }) { StatementKind::Put(value) }
            / property:property(<property_kind()>) { StatementKind::Property(property) }

        rule branch() -> (Expression, Vec<Statement>)
            = condition:expression() "then" body:statements() { (condition, body) }

        rule case() -> (Vec<Expression>, Vec<Statement>)
            = "case" labels:list(<expression()>) ":" body:statements() { (labels, body) }

        rule otherwise() -> Vec<Statement> = "else" body:statements() { body } / { Vec::new() }

        rule property_kind() -> PropertyKind = quiet!{
            ("assert" / "invariant") { PropertyKind::Assertion } / "assume" { PropertyKind::Assumption }
            / "cover" { PropertyKind::Cover } / "liveness" { PropertyKind::Liveness }
        }

        rule terminal() -> PropertyKind = quiet!{word("terminal") { PropertyKind::Terminal }}

        rule goal(kind: PropertyKind) -> Expression
            = keyword:quiet!{spanned(<word("leadsto") {}>)} goal:expression() {?
                let message = "`leadsto` is allowed only in a `liveness` property";
                match kind {
                    PropertyKind::Liveness => Ok(goal),
                    _ => Err(stream.abort_parse(keyword.span, message.to_owned())),
                }
            }

        rule property(keyword: rule<PropertyKind>) -> Property
            = kind:keyword() name:string() condition:expression() goal:goal(kind)? {
                Property { kind, name: Some(name), condition, goal }
            }
            / kind:keyword() condition:expression() goal:goal(kind)? name:string()? {
                Property { kind, name, condition, goal }
            }

        // Functions and rules.

        rule body() -> Body = sections:section()* "begin"? statements:statements() { Body { sections, statements } }

        rule parameter() -> Parameter
            = marker:"var"? binding:binding(<type_expression()>) { Parameter { is_reference: marker.is_some(), binding } }

        rule function() -> Function
            = quiet!{"function" / "procedure"} name:name() "(" parameters:parameter()* ")"
                return_type:(":" result:type_expression() { result })? ";"*
                body:body() end(<"endfunction" / "endprocedure">) {
                Function { name, parameters, return_type, body }
            }

        rule fairness() -> Spanned<FairnessKind>
            = fairness:quiet!{spanned(<word("strong") word("fair") { FairnessKind::Strong } / word("fair") { FairnessKind::Weak }>)}
                reject(<"ruleset">, "fairness belongs to a rule; write `fair rule` within the ruleset")? { fairness }

        /// Without a name after it, the number would begin the guard.
        rule priority() -> Spanned<i64> = priority:spanned(<integer()>) &token(TokenKind::String) { priority }

        rule rule_item() -> ItemKind
            = fairness:fairness()? quiet!{"rule"} priority:priority()? name:string()? guard:(guard:expression() "==>" { guard })?
                body:body() end(<"endrule">) {
                ItemKind::Rule { fairness, priority, name, guard, body }
            }
            / quiet!{"startstate"} name:string()? body:body() end(<"endstartstate">) { ItemKind::StartState { name, body } }
            / quiet!{"ruleset"} quantifiers:spanned(<quantifier(false) ++ (";"+)>) ";"* "do"
                items:nested(<items(<rule_item()>)>) end(<"endruleset">) { ItemKind::Ruleset(quantifiers, items) }
            / aliases:spanned(<quiet!{"alias"} aliases:binding(<expression()>)* { aliases }>) "do"
                items:nested(<items(<rule_item()>)>) end(<"endalias">) { ItemKind::Alias(aliases, items) }
            / quiet!{word("choose")} selections:spanned(<selection() ++ (";"+)>) ";"* "do"
                items:nested(<items(<rule_item()>)>) end(<word("endchoose") {}>) { ItemKind::Choose(selections, items) }
            / property:property(<property_kind() / terminal()>) {
                ItemKind::Property(property)
            }
            / expected!("a rule")

        rule top_level_item() -> ItemKind
            = section:section() { ItemKind::Section(section) }
            / function:function() { ItemKind::Function(function) }
            / reject(<word("cangetto") {}>, "`CANGETTO` is not supported; use `liveness`")? item:rule_item() { item }
            / expected!("a declaration")

        rule items(item: rule<ItemKind>) -> Vec<Item>
            = quiet!{";"*} items:(item:spanned(&item) ";"* { item })* { items }

        pub rule model() -> Vec<Item> = items:items(<top_level_item()>) token(TokenKind::End) { items }
    }
}
