//! The expressions of `upgrade.toml`: a small part of Rust's syntax, over decoded records.

mod evaluate;
mod totals;

pub(crate) use evaluate::{Scope, member_key};
pub(crate) use totals::TOTALS;

use ethnum::I256;
use syn::{BinOp, Expr, Lit, Member, Pat, Stmt, UnOp};

/// It bounds the parser's recursion.
const MAX_TEXT_BYTES: usize = 1000;

/// A parsed expression, with its text.
#[derive(Clone, Debug)]
pub(crate) struct Expression {
    pub text: String,
    pub term: Term,
}

#[derive(Clone, Debug)]
pub(crate) enum Term {
    Bool(bool),
    Number(I256),
    Text(String),
    Name(String),
    Field(Box<Term>, String),
    List(Vec<Term>),
    Struct(Vec<(String, Term)>),
    Variant(String, Box<Term>),
    If(Box<[Term; 3]>),
    /// An operator, a function, or a method with its receiver first.
    Apply(String, Vec<Term>),
    /// A method of a list that takes a closure.
    Each {
        method: String,
        list: Box<Term>,
        parameters: Vec<String>,
        body: Box<Term>,
    },
}

impl Expression {
    /// Reads an expression that may use these names.
    pub fn parse(text: &str, names: &[&str]) -> Result<Self, String> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(format!("an expression may have at most {MAX_TEXT_BYTES} bytes"));
        }
        let parsed = syn::parse_str(text).map_err(|error| error.to_string());
        let term =
            parsed.and_then(|parsed| lower(&parsed, names)).map_err(|why| format!("in `{text}`: {why}"))?;
        Ok(Self { text: Vec::from_iter(text.lines().map(str::trim)).join(" ").trim().to_owned(), term })
    }

    /// If it is only `name` and some fields, those fields, as in `.original.held`.
    pub fn path_in(&self, name: &str) -> Option<String> {
        self.term.path_in(name)
    }

    /// Each path that it reads in `name`.
    pub fn paths_in(&self, name: &str) -> Vec<String> {
        self.term.outermost(&|term| term.path_in(name))
    }

    /// The numbers that are written in its comparisons.
    pub fn thresholds(&self) -> Vec<u128> {
        let compares = |name: &str| ["<", "<=", ">", ">=", "==", "!=", "min", "max"].contains(&name);
        let number = |term: &Term| if let Term::Number(it) = term { u128::try_from(*it).ok() } else { None };
        let numbers = |term: &Term| {
            matches!(term, Term::Apply(name, _) if compares(name)).then(|| term.outermost(&number))
        };
        self.term.outermost(&numbers).concat()
    }
}

impl Term {
    pub fn is_unit(&self) -> bool {
        matches!(self, Self::Struct(fields) if fields.is_empty())
    }

    fn path_in(&self, name: &str) -> Option<String> {
        let (mut term, mut path) = (self, String::new());
        while let Term::Field(outer, field) = term {
            (term, path) = (outer, format!(".{field}{path}"));
        }
        matches!(term, Term::Name(found) if found == name).then_some(path)
    }

    /// What `pick` makes of the outermost terms that it takes.
    fn outermost<T>(&self, pick: &dyn Fn(&Self) -> Option<T>) -> Vec<T> {
        if let Some(picked) = pick(self) {
            return vec![picked];
        }
        let inner: Vec<&Self> = match self {
            Self::Bool(_) | Self::Number(_) | Self::Text(_) | Self::Name(_) => Vec::new(),
            Self::Field(term, _) | Self::Variant(_, term) => vec![term],
            Self::List(terms) | Self::Apply(_, terms) => terms.iter().collect(),
            Self::Struct(fields) => fields.iter().map(|(_, term)| term).collect(),
            Self::If(terms) => terms.iter().collect(),
            Self::Each { list, body, .. } => vec![list, body],
        };
        inner.into_iter().flat_map(|term| term.outermost(pick)).collect()
    }
}

fn lower(expr: &Expr, names: &[&str]) -> Result<Term, String> {
    let one = |expr| lower(expr, names);
    let apply = |name: &str, operands: Vec<_>| {
        operands
            .into_iter()
            .map(one)
            .collect::<Result<_, _>>()
            .map(|terms| Term::Apply(name.to_owned(), terms))
    };
    Ok(match expr {
        Expr::Lit(literal) => match &literal.lit {
            Lit::Bool(value) => Term::Bool(value.value),
            Lit::Int(number) => Term::Number(number.base10_parse().map_err(|error| error.to_string())?),
            Lit::Str(text) => Term::Text(text.value()),
            _ => {
                return Err(
                    "a literal is `true`, `false`, a whole number or text in double quotes".to_owned()
                );
            }
        },
        Expr::Paren(inner) => one(&inner.expr)?,
        Expr::Block(inner) => block(&inner.block, names)?,
        Expr::Path(path) => match last_name(&path.path) {
            name if is_variant(&name) => Term::Variant(name, Term::Struct(Vec::new()).into()),
            name if names.contains(&name.as_str()) => Term::Name(name),
            name => return Err(format!("`{name}` is not among the names that it may use: {names:?}")),
        },
        Expr::Field(field) => Term::Field(one(&field.base)?.into(), member_name(&field.member)),
        Expr::Index(index) => apply("[]", vec![&index.expr, &index.index])?,
        Expr::Array(array) => Term::List(array.elems.iter().map(one).collect::<Result<_, _>>()?),
        Expr::Tuple(parts) => tuple(parts.elems.iter().collect(), names)?,
        Expr::Struct(literal) if literal.rest.is_none() => {
            let fields =
                literal.fields.iter().map(|it| one(&it.expr).map(|term| (member_name(&it.member), term)));
            let fields = Term::Struct(fields.collect::<Result<_, _>>()?);
            if literal.path.segments.len() == 1 {
                fields
            } else {
                Term::Variant(last_name(&literal.path), fields.into())
            }
        }
        Expr::Call(call) => match &*call.func {
            Expr::Path(path) => match last_name(&path.path) {
                name if is_variant(&name) => {
                    Term::Variant(name, tuple(call.args.iter().collect(), names)?.into())
                }
                name => apply(known(&name)?, call.args.iter().collect())?,
            },
            _ => return Err("only a name can be called".to_owned()),
        },
        Expr::MethodCall(call) => match (known(&call.method.to_string())?, call.args.first()) {
            (method, Some(Expr::Closure(closure))) => each(method, one(&call.receiver)?, closure, names)?,
            (method, _) => apply(method, [&*call.receiver].into_iter().chain(&call.args).collect())?,
        },
        Expr::If(choice) => {
            let (_, otherwise) = choice.else_branch.as_ref().ok_or("an `if` needs an `else`")?;
            Term::If([one(&choice.cond)?, block(&choice.then_branch, names)?, one(otherwise)?].into())
        }
        Expr::Unary(unary) if matches!(unary.op, UnOp::Not(_)) => apply("!", vec![&unary.expr])?,
        Expr::Unary(unary) if matches!(unary.op, UnOp::Neg(_)) => apply("-", vec![&unary.expr])?,
        Expr::Binary(binary) => match binary.op {
            BinOp::And(_) => Term::If([one(&binary.left)?, one(&binary.right)?, Term::Bool(false)].into()),
            BinOp::Or(_) => Term::If([one(&binary.left)?, Term::Bool(true), one(&binary.right)?].into()),
            ref other => apply(operator(other)?, vec![&binary.left, &binary.right])?,
        },
        _ => return Err("it uses syntax that the guide's table of expressions lacks".to_owned()),
    })
}

fn block(block: &syn::Block, names: &[&str]) -> Result<Term, String> {
    match &block.stmts[..] {
        [Stmt::Expr(expr, None)] => lower(expr, names),
        _ => Err("a block holds one expression".to_owned()),
    }
}

/// A single unnamed field stands for its content, as in a stored type.
fn tuple(parts: Vec<&Expr>, names: &[&str]) -> Result<Term, String> {
    if let [only] = parts[..] {
        return lower(only, names);
    }
    let fields = parts.iter().enumerate().map(|(index, part)| Ok((index.to_string(), lower(part, names)?)));
    fields.collect::<Result<_, _>>().map(Term::Struct)
}

fn each(method: &str, list: Term, closure: &syn::ExprClosure, names: &[&str]) -> Result<Term, String> {
    let name = |pattern: &Pat| match pattern {
        Pat::Ident(name) => Ok(name.ident.to_string()),
        Pat::Wild(_) => Ok(String::new()),
        _ => Err("a closure's parameters are plain names"),
    };
    let parameters = closure.inputs.iter().map(name).collect::<Result<Vec<_>, _>>()?;
    let names = Vec::from_iter(names.iter().copied().chain(parameters.iter().map(String::as_str)));
    let body = lower(&closure.body, &names)?.into();
    Ok(Term::Each { method: method.to_owned(), list: list.into(), parameters, body })
}

fn operator(operator: &BinOp) -> Result<&'static str, String> {
    Ok(match operator {
        BinOp::Add(_) => "+",
        BinOp::Sub(_) => "-",
        BinOp::Mul(_) => "*",
        BinOp::Div(_) => "/",
        BinOp::Rem(_) => "%",
        BinOp::Eq(_) => "==",
        BinOp::Ne(_) => "!=",
        BinOp::Lt(_) => "<",
        BinOp::Le(_) => "<=",
        BinOp::Gt(_) => ">",
        BinOp::Ge(_) => ">=",
        _ => return Err("the operators are + - * / % == != < <= > >= && || and !".to_owned()),
    })
}

fn known(name: &str) -> Result<&'static str, String> {
    let found = evaluate::FUNCTIONS.into_iter().find(|known| *known == name);
    found.ok_or_else(|| format!("`{name}` is none of {}", evaluate::FUNCTIONS.join(", ")))
}

fn last_name(path: &syn::Path) -> String {
    path.segments.last().map(|last| last.ident.to_string()).unwrap_or_default()
}

fn is_variant(name: &str) -> bool {
    name.starts_with(char::is_uppercase)
}

fn member_name(member: &Member) -> String {
    match member {
        Member::Named(name) => name.to_string().trim_start_matches("r#").to_owned(),
        Member::Unnamed(position) => position.index.to_string(),
    }
}
