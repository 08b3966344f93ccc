//! Walks rules and properties with calls inlined, and collects the reasons against each scalarset.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::access::{Access, Location, Operation, Serial, Value};
use super::multisets::{Choice, PlantedFault};
use crate::TypedModel;
use crate::typed::{
    Alias, Call, Domain, FunctionId, Header, Property, Quantifier, Rule, Span, TypeId, VariableId,
    VariableKind,
};

/// Bound on inlined calls, whose number can be exponential in the size of the model.
const MAX_CALL_COUNT: usize = 200_000;

/// What a name stands for during the walk.
#[derive(Clone)]
pub(super) enum WalkerBinding {
    Location(Location),
    Value(Value),
}

/// A loop or quantifier over a scalarset, a union or a multiset that encloses the current point of the walk.
#[derive(Clone, Copy)]
pub(super) struct Iteration {
    pub domain: TypeId,
    pub serial: Serial,
    pub line: u32,
    /// Length of [`Walker::accesses`] on entry.
    pub first_access: usize,
    /// The body contains a `cover` statement.
    pub has_cover: bool,
}

pub(super) struct Walker<'model> {
    pub model: &'model TypedModel,
    pub bindings: HashMap<VariableId, WalkerBinding>,
    /// The accesses of the enclosing iterations, in program order.
    pub accesses: Vec<Access>,
    pub iterations: Vec<Iteration>,
    /// Those of the current rule.
    pub choices: Vec<Choice>,
    /// The current line, for reasons that no iteration gives.
    pub line: u32,
    pub fault: Option<PlantedFault>,
    pub next_serial: Serial,
    /// The active calls and their frames, outermost first.
    calls: Vec<(FunctionId, Serial)>,
    call_count: usize,
    /// The walk is in a `terminal` that reaches a `cover` statement.
    is_in_covering_terminal: bool,
    pub visited_functions: BTreeSet<FunctionId>,
    /// A reason for each scalarset whose permutations may change the behaviour of the model.
    pub reasons: BTreeMap<TypeId, String>,
    /// By line, a reason why the behaviour may depend on the order of the entries of a multiset.
    pub order_reasons: BTreeMap<u32, String>,
}

/// Visits every rule and every checked property of `model`.
pub(super) fn walk_model(
    model: &TypedModel,
    check_liveness: bool,
    fault: Option<PlantedFault>,
) -> Walker<'_> {
    let mut walker = Walker {
        model,
        bindings: HashMap::new(),
        accesses: Vec::new(),
        iterations: Vec::new(),
        choices: Vec::new(),
        line: 0,
        fault,
        next_serial: 1,
        calls: Vec::new(),
        call_count: 0,
        is_in_covering_terminal: false,
        visited_functions: BTreeSet::new(),
        reasons: BTreeMap::new(),
        order_reasons: BTreeMap::new(),
    };
    if let Some(span) = model.scalarset_conversion {
        walker.reject_all(
            span.line,
            "a value of one scalarset is used as a value of another",
        );
    }
    model.rules.iter().for_each(|rule| walker.visit_rule(rule));
    let covers = model.cover_properties.iter().map(|(_, property)| property);
    for property in model
        .invariants
        .iter()
        .chain(&model.terminals)
        .chain(covers)
    {
        walker.visit_property(property);
    }
    for property in &model.assumptions {
        walker.visit_property(property);
        walker.reject_parameters(
            &property.header,
            "an assumption in a ruleset over it is evaluated in the order of its values",
        );
    }
    for property in model.liveness.iter().filter(|_| check_liveness) {
        walker.visit_property(property);
        walker.reject_parameters(
            &property.header,
            "a liveness property in a ruleset over it singles out one value",
        );
    }
    // The search for fair cycles uses concrete states, so an instance may single out a value.
    for leadsto in model.leadsto.iter().filter(|_| check_liveness) {
        walker.visit_property(&leadsto.premise);
        walker.visit_property(&leadsto.goal);
    }
    // These are evaluated for their `cover` statements even if liveness is not checked.
    for (_, property) in model.list_properties() {
        if !property.covers.is_empty() {
            walker.is_in_covering_terminal = model.is_terminal(property);
            walker.visit_property(property);
        }
    }
    walker
}

impl Walker<'_> {
    /// Records `reason` for the scalarsets that are members of `type_id`, or for the order of a multiset.
    pub fn reject_scalarset(&mut self, type_id: TypeId, line: u32, reason: &str) {
        let types = &self.model.types;
        if types.is_multiset(type_id) {
            return self.reject_order(line, reason);
        }
        for (member, _) in types.list_members(type_id) {
            if types.is_scalarset(member) {
                let format_reason = || format!("{reason} (line {line})");
                self.reasons.entry(member).or_insert_with(format_reason);
            }
        }
    }

    /// Records `reason` for the enclosing iterations whose serial is at least `first_serial`.
    pub fn reject_iterations(&mut self, first_serial: Serial, reason: &str) {
        for iteration in self.iterations.clone() {
            if iteration.serial >= first_serial {
                self.reject_scalarset(iteration.domain, iteration.line, reason);
            }
        }
    }

    pub fn record_access(&mut self, location: Option<Location>, operation: Operation) {
        if let Some(location) = &location {
            self.track_choices(location, operation);
        }
        if let Some(location) = location.filter(|_| !self.iterations.is_empty()) {
            self.accesses.push(Access {
                location,
                operation,
            });
        }
    }

    pub fn get_binding(&self, variable: VariableId) -> WalkerBinding {
        let create_location = |frame| {
            WalkerBinding::Location(Location {
                variable,
                frame,
                path: Vec::new(),
                choice: None,
            })
        };
        match self.model.variables[variable].kind {
            VariableKind::Global { .. } => create_location(0),
            VariableKind::Local => create_location(self.calls.last().map_or(0, |call| call.1)),
            _ => self.bindings[&variable].clone(),
        }
    }

    pub fn bind_aliases(&mut self, aliases: &[Alias]) {
        for alias in aliases {
            let binding = self.visit_reference(&alias.value);
            self.bindings.insert(alias.variable, binding);
        }
    }

    /// Visits the body of a loop or quantifier. If a permutation can reorder the domain, then calls
    /// `check_iteration` with the accesses of the body.
    pub fn visit_iteration(
        &mut self,
        quantifier: &Quantifier,
        visit_body: impl Fn(&mut Self),
        check_iteration: impl FnOnce(&Iteration, &[Access]) -> Option<String>,
    ) {
        let types = &self.model.types;
        // The caller has bound the multiset.
        let type_id = match &quantifier.domain {
            Domain::Multiset(source) => source.value.type_id,
            domain => {
                self.visit_expressions(domain.list_bounds());
                self.model.variables[quantifier.variable].type_id
            }
        };
        let serial = self.bind_quantified(quantifier.variable);
        let is_multiset = types.is_multiset(type_id);
        if !is_multiset && !types.has_scalarset_member(type_id) {
            return self.visit_repeatedly(visit_body);
        }
        // A failure that only strict iteration meets would discard the hit, and no violation shows it.
        if self.is_in_covering_terminal && !is_multiset {
            let reason = "a terminal that reaches a cover statement iterates over it";
            self.reject_scalarset(type_id, quantifier.span.line, reason);
        }
        self.iterations.push(Iteration {
            domain: type_id,
            serial,
            line: quantifier.span.line,
            first_access: self.accesses.len(),
            has_cover: false,
        });
        self.visit_repeatedly(visit_body);
        let iteration = self.iterations.pop().expect("the entry was pushed above");
        let accesses = &self.accesses[iteration.first_access..];
        if let Some(reason) = check_iteration(&iteration, accesses) {
            self.reject_scalarset(type_id, iteration.line, &reason);
        }
        if self.iterations.is_empty() {
            self.accesses.clear();
        }
    }

    pub fn visit_call(&mut self, call: &Call, span: Span) {
        let model = self.model;
        let function = &model.functions[call.function];
        let mut bindings = HashMap::new();
        for (&parameter, argument) in function.parameters.iter().zip(&call.arguments) {
            let variable = &model.variables[parameter];
            let binding = match variable.kind {
                VariableKind::ReferenceParameter => self.visit_reference(argument),
                _ => WalkerBinding::Value(self.visit_expression(argument)),
            };
            bindings.insert(parameter, binding);
        }
        if self
            .calls
            .last()
            .is_some_and(|&(id, _)| id == call.function)
        {
            return self.visit_recursive_call(call, span);
        }
        self.call_count += 1;
        if self.call_count > MAX_CALL_COUNT {
            return self.reject_order(span.line, "the model makes too many calls to analyse");
        }
        if function.is_recursive {
            // The one visit of the body also stands for the recursive calls, with any argument.
            for binding in bindings.values_mut() {
                if let WalkerBinding::Value(value) = binding {
                    *value = Value::Unknown;
                }
            }
        }
        self.visited_functions.insert(call.function);
        let frame = self.allocate_serial();
        self.calls.push((call.function, frame));
        let caller_bindings = std::mem::replace(&mut self.bindings, bindings);
        match function.is_recursive {
            true => self.visit_repeatedly(|walker| walker.visit_statements(&function.body)),
            false => self.visit_statements(&function.body),
        }
        self.bindings = caller_bindings;
        self.calls.pop();
    }

    fn visit_recursive_call(&mut self, call: &Call, span: Span) {
        let model = self.model;
        let mut parameters = model.functions[call.function].parameters.iter();
        if parameters.any(|&id| model.variables[id].kind == VariableKind::ReferenceParameter) {
            self.reject_order(span.line, "recursion with a var parameter is not analysed");
        }
        let frame = self.calls.last().map_or(0, |call| call.1);
        self.reject_iterations(frame, "an iteration over it makes a recursive call");
    }

    /// Records that the order of a multiset may matter, which makes every scalarset asymmetric.
    pub fn reject_order(&mut self, line: u32, reason: &str) {
        (self.order_reasons.entry(line)).or_insert_with(|| reason.to_owned());
        self.reject_all(line, reason);
    }

    fn reject_all(&mut self, line: u32, reason: &str) {
        let types = &self.model.types;
        for type_id in (0..types.0.len())
            .map(TypeId)
            .filter(|&it| types.is_scalarset(it))
        {
            self.reject_scalarset(type_id, line, reason);
        }
    }

    fn reject_parameters(&mut self, header: &Header, reason: &str) {
        for parameter in &header.parameters {
            let type_id = self.model.variables[parameter.variable].type_id;
            self.reject_scalarset(type_id, header.span.line, reason);
        }
    }

    pub fn visit_rule(&mut self, rule: &Rule) {
        self.bind_header(&rule.header);
        if let Some(guard) = &rule.guard {
            self.visit_expression(guard);
        }
        self.visit_statements(&rule.body);
    }

    fn visit_property(&mut self, property: &Property) {
        self.bind_header(&property.header);
        self.visit_expression(&property.condition);
    }

    fn bind_header(&mut self, header: &Header) {
        for parameter in &header.parameters {
            self.bind_quantified(parameter.variable);
        }
        self.choices.clear();
        self.line = header.span.line;
        for alias in &header.aliases {
            self.bind_aliases(std::slice::from_ref(alias));
            if let Some(index) = self.model.find_choice(header, alias.variable) {
                self.add_choice(index);
            }
        }
    }

    fn bind_quantified(&mut self, variable: VariableId) -> Serial {
        let serial = self.allocate_serial();
        let binding = WalkerBinding::Value(Value::Quantified(serial));
        self.bindings.insert(variable, binding);
        serial
    }

    fn allocate_serial(&mut self) -> Serial {
        self.next_serial += 1;
        self.next_serial - 1
    }
}
