//! Takes the sums and counts over `entries` out of an expression, so that they can be added up part by part.

use super::{Expression, Term};

/// The name of the list of all totals. No author can write it.
pub(crate) const TOTALS: &str = "#totals";

/// A closure around a term: its list and its two parameters, of which the second is the position.
type Around = (Term, Vec<String>);

impl Expression {
    /// The same in terms of [`TOTALS`], and what gives each total. One within closures is a list, with a number for
    /// each of their elements. It gives nothing if the entries are used in any other way.
    pub fn by_totals(&self) -> Option<(Self, Vec<Self>)> {
        let (mut rest, mut totals) = (self.clone(), Vec::new());
        rest.term.take_totals(&[], &mut totals)?;
        Some((rest, totals.into_iter().map(|term| Self { text: self.text.clone(), term }).collect()))
    }

    pub fn reads_entries(&self) -> bool {
        self.term.reads_entries()
    }
}

impl Term {
    fn is_entries(&self) -> bool {
        matches!(self, Self::Name(name) if name == "entries")
    }

    fn reads_entries(&self) -> bool {
        !self.outermost(&|term| term.is_entries().then_some(())).is_empty()
    }

    /// If it only sums or counts the entries: that number, and how it is compared with 0.
    fn as_total(&self) -> Option<(Self, Option<&'static str>)> {
        match self {
            Self::Apply(name, list) if matches!(&list[..], [only] if only.is_entries()) => {
                let length = Self::Apply("len".into(), list.clone());
                ["len", "is_empty"].contains(&&**name).then(|| (length, (name != "len").then_some("==")))
            }
            Self::Each { method, list, parameters, body } if list.is_entries() && !body.reads_entries() => {
                let (method, body, comparison) = match method.as_str() {
                    "sum" | "count" => (method.as_str(), body.clone(), None),
                    "any" => ("count", body.clone(), Some("!=")),
                    "all" => ("count", Self::Apply("!".into(), vec![*body.clone()]).into(), Some("==")),
                    _ => return None,
                };
                let (list, parameters) = (list.clone(), parameters.clone());
                Some((Self::Each { method: method.into(), list, parameters, body }, comparison))
            }
            _ => None,
        }
    }

    fn take_totals(&mut self, around: &[Around], totals: &mut Vec<Self>) -> Option<()> {
        if !self.reads_entries() {
            return Some(());
        }
        if let Some((total, comparison)) = self.as_total() {
            let apply = |name: &str, one, other| Self::Apply(name.into(), vec![one, other]);
            let own = apply("[]", Self::Name(TOTALS.into()), Self::Number((totals.len() as u64).into()));
            let value =
                around.iter().fold(own, |list, (_, names)| apply("[]", list, Self::Name(names[1].clone())));
            *self =
                comparison.into_iter().fold(value, |value, name| apply(name, value, Self::Number(0.into())));
            totals.push(around.iter().cloned().rfold(total, |body, (list, parameters)| Self::Each {
                method: "map".into(),
                list: list.into(),
                parameters,
                body: body.into(),
            }));
            return Some(());
        }
        let mut take = |term: &mut Self| term.take_totals(around, totals);
        match self {
            Self::Field(term, _) | Self::Variant(_, term) => take(term),
            Self::List(terms) | Self::Apply(_, terms) => terms.iter_mut().try_for_each(take),
            Self::Struct(fields) => fields.iter_mut().try_for_each(|(_, term)| take(term)),
            Self::If(terms) => terms.iter_mut().try_for_each(take),
            Self::Each { list, parameters, body, .. } if parameters.len() == 1 && !list.reads_entries() => {
                parameters.push(format!("#{}", around.len()));
                body.take_totals(&[around, &[(*list.clone(), parameters.clone())]].concat(), totals)
            }
            _ => None,
        }
    }
}
