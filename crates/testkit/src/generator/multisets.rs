//! Small random models with unions and multisets, including some that depend on an order.

use itertools::Itertools;

/// The expressions that are in scope.
#[derive(Clone, Default)]
struct Scope {
    /// Of type `Node`, and defined.
    nodes: Vec<String>,
    /// Of type `Process`, and defined.
    processes: Vec<String>,
    /// The index, the multiset and the element of each `choose` over messages.
    choices: Vec<[String; 3]>,
}

struct Generator {
    random: fastrand::Rng,
    name_count: usize,
    /// The index type of the array of networks, if there is one.
    network_index: Option<&'static str>,
    has_flags: bool,
    /// One in this many operations omits its protection against a run-time failure.
    failure_period: u32,
}

/// Returns the model for `seed`; equal seeds give equal text.
pub fn generate_multiset_model(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut generator = Generator {
        name_count: 0,
        network_index: [None, None, Some("Process"), Some("Node")][random.usize(..4)],
        has_flags: random.u8(..4) == 0,
        failure_period: [4, 1000, 1000][random.usize(..3)],
        random,
    };
    let declarations = generator.draw_declarations();
    let rule_count = generator.random.usize(2..5);
    let rules = (0..rule_count)
        .map(|index| generator.draw_rule(index > 0))
        .join("\n");
    format!("{declarations}{rules}\n{}\n", generator.draw_property())
}

impl Generator {
    fn choose_text(&mut self, texts: &[impl ToString]) -> String {
        texts[self.random.usize(..texts.len())].to_string()
    }

    fn create_name(&mut self) -> String {
        self.name_count += 1;
        format!("v{}", self.name_count)
    }

    fn draw_declarations(&mut self) -> String {
        let mut members = vec!["Process", "Home"];
        members.extend((self.random.u8(..4) == 0).then_some("Data"));
        self.random.shuffle(&mut members);
        let members = members.join(", ");
        let peers = self.choose_text(&[
            "Process, Home",
            "Data, Home, Process",
            "Spare, Process, Home",
        ]);
        let (process_count, capacity) = (self.random.u8(2..4), self.random.u8(1..4));
        let flags = if self.has_flags {
            "flags: array [Process] of boolean;"
        } else {
            ""
        };
        let array = (self.network_index).map_or(String::new(), |it| format!("array [{it}] of "));
        format!(
            "const CAPACITY: {capacity};
type Process: scalarset({process_count}); Data: scalarset(2); Home: enum {{ home }}; Spare: enum {{ left, right }};
  Node: union {{ {members} }}; Peer: union {{ {peers} }}; Bit: 0 .. 1;
  Message: record source: Node; bit: Bit; {flags} end;
  Network: multiset [CAPACITY] of Message;
var net: {array}Network; sharers: multiset [2] of Node; bits: array [Process] of multiset [2] of Bit;
  owner: Node; peer: Peer; holder: Process; marks: array [Node] of boolean; bit: Bit;
procedure send(var network: Network; source: Node; value: Bit); var message: Message; begin
  assert MultisetCount(i: network, true) < CAPACITY \"full\";
  message.source := source; message.bit := value; MultisetAdd(message, network);
end;
function select_node(first, second: Node; depth: Bit): Node; begin
  if depth = 0 then return first; end; return select_node(second, first, 0);
end;
startstate begin bit := 0; for n: Node do marks[n] := false; end; end;
"
        )
    }

    fn allows_failure(&mut self) -> bool {
        self.random.u32(..self.failure_period) == 0
    }

    /// Returns an expression of type `Node` that is defined.
    fn draw_defined_node(&mut self, scope: &Scope) -> String {
        let home = ["home".to_owned()];
        // The innermost variables are the most likely.
        let recent = scope.nodes.last().into_iter().chain(scope.processes.last());
        let all = scope.nodes.iter().chain(&scope.processes).chain(&home);
        self.choose_text(&all.chain(recent).collect_vec())
    }

    fn draw_node(&mut self, scope: &Scope) -> String {
        match (self.random.u8(..12), scope.choices.last()) {
            (0, _) => self.choose_text(&["owner", "holder"]),
            (1, _) => format!("select_node(owner, {}, bit)", self.draw_defined_node(scope)),
            (2, _) => format!("(bit = 0 ? {} : owner)", self.draw_defined_node(scope)),
            (3..7, Some([.., element])) => format!("{element}.source"),
            _ => self.draw_defined_node(scope),
        }
    }

    /// Unlike `draw_node`, it never has the type of one member.
    fn draw_union(&mut self, scope: &Scope) -> String {
        match self.draw_node(scope) {
            node if node == "home" || node == "holder" || scope.processes.contains(&node) => {
                format!("(true ? {node} : owner)")
            }
            node => node,
        }
    }

    fn draw_network(&mut self, scope: &Scope) -> String {
        let network_index = self.network_index;
        match network_index {
            None => "net".to_owned(),
            Some("Node") if self.allows_failure() => format!("net[{}]", self.draw_node(scope)),
            Some("Node") => format!("net[{}]", self.draw_defined_node(scope)),
            Some(_) => format!("net[{}]", self.choose_text(&scope.processes)),
        }
    }

    /// Returns the arguments of a `MultisetCount` or a `MultisetRemovePred`.
    fn draw_filter(&mut self, scope: &Scope) -> String {
        let (index, node) = (self.create_name(), self.draw_node(scope));
        let (network, process) = (self.draw_network(scope), self.choose_text(&scope.processes));
        match (self.random.u8(..10), scope.choices.last()) {
            (0, _) => format!(
                "{index}: {}, true",
                self.choose_text(&[&network, "sharers"])
            ),
            (1, _) => format!("{index}: bits[{process}], bits[{process}][{index}] = bit"),
            (2, _) => format!("{index}: sharers, IsMember(sharers[{index}], Process)"),
            (3, _) => format!("{index}: sharers, MultisetCount(j: sharers, true) = 2"),
            (4, Some([choice, network, _])) => format!("{index}: {network}, {index} != {choice}"),
            (4..7, _) => format!("{index}: {network}, {network}[{index}].source = {node}"),
            _ => format!("{index}: sharers, sharers[{index}] = {node}"),
        }
    }

    fn draw_condition(&mut self, scope: &Scope) -> String {
        let node = self.draw_union(scope);
        match self.random.u8(..8) {
            0 => format!(
                "{node} {}",
                self.choose_text(&["= owner", "!= peer", "!= holder", "= home"])
            ),
            1 => format!(
                "IsMember({node}, {})",
                self.choose_text(&["Process", "Home"])
            ),
            2 => format!("!marks[{}]", self.draw_defined_node(scope)),
            3 => format!("exists n: Node do marks[n] | n = {node} end"),
            _ => {
                let comparison = self.choose_text(&["= 0", "< 2", "!= 1", "> 0"]);
                format!("MultisetCount({}) {comparison}", self.draw_filter(scope))
            }
        }
    }

    fn protect_statement(&mut self, condition: String, statement: String) -> String {
        match self.allows_failure() {
            true => statement,
            false => format!("if {condition} then {statement} end;"),
        }
    }

    fn draw_addition(&mut self, scope: &Scope) -> String {
        let (node, process) = (self.draw_node(scope), self.choose_text(&scope.processes));
        let (multiset, capacity, value) = match self.random.u8(..8) {
            0 => (format!("bits[{process}]"), "2", "bit".to_owned()),
            1..4 => ("sharers".to_owned(), "2", node.clone()),
            _ => (self.draw_network(scope), "CAPACITY", "message".to_owned()),
        };
        let addition = format!("MultisetAdd({value}, {multiset});");
        let statement = match &*value {
            "message" if self.has_flags => {
                format!("message.source := {node}; message.flags[{process}] := true; {addition}")
            }
            "message" => format!(
                "send({multiset}, {node}, {});",
                self.choose_text(&["bit", "UNDEFINED"])
            ),
            _ => addition,
        };
        self.protect_statement(
            format!("MultisetCount(i: {multiset}, true) < {capacity}"),
            statement,
        )
    }

    fn draw_loop(&mut self, scope: &Scope, depth: usize) -> String {
        let (name, mut inner) = (self.create_name(), scope.clone());
        let (domain, variables) = match self.random.bool() {
            true => ("Node", &mut inner.nodes),
            false => ("Process", &mut inner.processes),
        };
        variables.push(name.clone());
        let network = self.draw_network(scope);
        let is_shared = format!("MultisetCount(i: sharers, sharers[i] = {name}) > 0");
        let send = format!("send({network}, {name}, bit);");
        let (condition, body) = match self.random.u8(..5) {
            0 => (
                format!(
                    "MultisetCount(i: {network}, true) + MultisetCount(i: sharers, true) <= CAPACITY"
                ),
                format!(
                    "if {is_shared} then {send} MultisetRemovePred(i: sharers, sharers[i] = {name}); end;"
                ),
            ),
            1 => (
                format!(
                    "MultisetCount(i: {network}, true) = 0 & MultisetCount(i: sharers, true) <= CAPACITY"
                ),
                format!("if {is_shared} then {send} end;"),
            ),
            _ => ("true".to_owned(), self.draw_block(&inner, depth + 1)),
        };
        self.protect_statement(condition, format!("for {name}: {domain} do {body} end;"))
    }

    fn draw_statement(&mut self, scope: &Scope, depth: usize) -> String {
        let node = self.draw_union(scope);
        match (self.random.u8(..20), scope.choices.last()) {
            (0, _) => format!("owner := {node};"),
            (1, _) => self.protect_statement(
                format!("IsMember({node}, Process)"),
                format!("holder := {node};"),
            ),
            (2, _) => self.protect_statement(
                format!("IsMember({node}, Process)"),
                format!("peer := {node};"),
            ),
            (3, _) => format!("marks[{0}] := !marks[{0}];", self.draw_defined_node(scope)),
            (4, _) => {
                self.choose_text(&["bit := 1 - bit;", "clear sharers;", "owner := UNDEFINED;"])
            }
            (5..7, _) => format!("MultisetRemovePred({});", self.draw_filter(scope)),
            (7..10, _) if depth < 2 => self.draw_loop(scope, depth),
            (10, _) if depth < 2 => {
                let (condition, first) = (
                    self.draw_condition(scope),
                    self.draw_block(scope, depth + 1),
                );
                format!(
                    "if {condition} then {first} else {} end;",
                    self.draw_block(scope, depth + 1)
                )
            }
            (11, _) => format!("switch {node} case home: bit := 0; else bit := 1; end;"),
            (12, Some([.., element])) => format!("{element}.source := {node};"),
            (13, _) => format!(
                "{} := {};",
                self.draw_network(scope),
                self.draw_network(scope)
            ),
            _ => self.draw_addition(scope),
        }
    }

    fn draw_block(&mut self, scope: &Scope, depth: usize) -> String {
        (0..self.random.usize(1..3))
            .map(|_| self.draw_statement(scope, depth))
            .join(" ")
    }

    fn draw_rule(&mut self, may_choose: bool) -> String {
        let mut scope = Scope {
            processes: vec!["p".to_owned()],
            ..Scope::default()
        };
        let mut headers = vec!["ruleset p: Process do".to_owned()];
        if self.random.bool() {
            headers.push("ruleset m: Node do".to_owned());
            scope.nodes.push("m".to_owned());
        }
        let choice_count = [0, 1, 1, 2][self.random.usize(..4)];
        for _ in (0..choice_count).filter(|_| may_choose) {
            let (index, alias, network) = (
                self.create_name(),
                self.create_name(),
                self.draw_network(&scope),
            );
            headers.push(format!("choose {index}: {network} do"));
            headers.push(format!("alias {alias}: {network}[{index}] do"));
            let element = if self.allows_failure() {
                format!("{network}[{index}]")
            } else {
                alias
            };
            scope.choices.push([index, network, element]);
        }
        let guard = if may_choose && self.random.bool() {
            self.draw_condition(&scope)
        } else {
            "true".to_owned()
        };
        let mut body = vec![match may_choose {
            true => self.draw_block(&scope, 0),
            false => self.draw_addition(&scope) + &self.draw_addition(&scope),
        }];
        if let Some([index, network, _]) = scope.choices.first() {
            let position = self.random.usize(..2);
            let is_present = format!("MultisetCount(i: {network}, i = {index}) = 1");
            let removal = format!("MultisetRemove({index}, {network});");
            body.insert(
                position,
                if position == 0 {
                    removal
                } else {
                    self.protect_statement(is_present, removal)
                },
            );
        }
        let priority = self.choose_text(&["", "", "", "", "", "", "0 \"first\" ", "2 \"last\" "]);
        let closers = " end;".repeat(headers.len());
        format!(
            "{}\n  rule {priority}{guard} ==> var message: Message; begin\n    {}\n  end;{closers}",
            headers.join(" "),
            body.join("\n    ")
        )
    }

    fn draw_property(&mut self) -> String {
        let scope = Scope {
            processes: vec!["p".to_owned()],
            ..Scope::default()
        };
        let condition = format!("exists p: Process do {} end", self.draw_condition(&scope));
        match self.random.u8(..8) {
            0 => format!("invariant bit = 0 | {condition};"),
            1 => format!("liveness {condition};"),
            2 => format!("cover {condition};"),
            _ => String::new(),
        }
    }
}
