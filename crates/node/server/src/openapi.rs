//! The parts of the OpenAPI document that no single route gives.

use crate::refusal::PROBLEM_JSON;
use serde_json::{Value, json};
use stepwise_types::api::{Cause, Problem};
use utoipa::{
    OpenApi, PartialSchema, ToSchema,
    openapi::{self, Content, Ref, RefOr, ResponseBuilder, Schema, header::Header},
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Stepwise",
        description = "A node of a replicated ledger. Answers come from finalized state."
    ),
    components(schemas(Problem))
)]
struct Document;

/// The document before any route is added.
pub fn start() -> openapi::OpenApi {
    let mut document = Document::openapi();
    document.info.license = None;
    document
}

/// Gives every operation the one shape of error, and returns the document's text.
pub fn finish(mut document: openapi::OpenApi) -> String {
    let causes = Cause::ALL.iter().map(|cause| cause.describe());
    let causes: String =
        causes.map(|(kind, status, title)| format!("\n- {status} `{kind}`: {title}")).collect();
    let description = document.info.description.get_or_insert_default();
    *description += &format!(" An error has one of these types:\n{causes}");
    let problem = ResponseBuilder::new()
        .description("A refusal. With 429 or 503 it is retryable, and has a Retry-After header")
        .header("Retry-After", Header::default())
        .content(PROBLEM_JSON, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in path.get.iter_mut().chain(&mut path.post) {
            operation.responses.responses.insert("default".to_owned(), problem.clone().into());
            let answers =
                operation.responses.responses.values_mut().filter_map(inline).map(|it| &mut it.content);
            let request = operation.request_body.as_mut().and_then(inline).map(|it| &mut it.content);
            answers.flat_map(|it| it.values_mut()).filter_map(inline).for_each(describe_opaque);
            request.into_iter().flat_map(|it| it.values_mut()).filter_map(inline).for_each(describe_opaque);
        }
    }
    document.to_pretty_json().expect("the document has only text keys")
}

fn inline<T>(part: &mut RefOr<T>) -> Option<&mut T> {
    match part {
        RefOr::T(part) => Some(part),
        RefOr::Ref(_) => None,
    }
}

/// Generators make a type that holds nothing of a body with no schema, or of an object with no fields.
fn describe_opaque(content: &mut Content) {
    match json!(content.schema) {
        Value::Null => content.schema = Some(schema(json!({"type": "string", "format": "binary"}))),
        given if given == json!({"type": "object"}) => {
            content.schema = Some(schema(json!({"type": "object", "additionalProperties": true})));
        }
        _ => {}
    }
}

fn schema(value: Value) -> RefOr<Schema> {
    serde_json::from_value(value).expect("it is a schema")
}

/// A query. The runtime reads its text, so this only describes it.
pub struct Query;

impl ToSchema for Query {}

impl PartialSchema for Query {
    fn schema() -> RefOr<Schema> {
        let text = json!({"type": "string"});
        let id =
            json!({"type": ["string", "integer"], "description": "A hold's id, best as a decimal string."});
        let query = |description: &str, required: &[&str], properties: Value| json!({"type": "object", "description": description, "required": required, "properties": properties});
        let after =
            json!({"type": ["string", "integer", "null"], "description": "The `next` of the page before."});
        let limit = json!({"type": ["string", "integer", "null"], "description": "From 1 to 100, which is the default."});
        schema(json!({
            "type": "object",
            "description": "One query, under its name. These are Marrow's, and a runtime may define others.",
            "minProperties": 1,
            "maxProperties": 1,
            "additionalProperties": true,
            "properties": {
                "account": query("An account's row.", &["account"], json!({"account": text})),
                "hold": query("A hold's row.", &["account", "hold"], json!({"account": text, "hold": id})),
                "holds": query("A page of an account's holds.", &["account"], json!({"account": text, "after": after, "limit": limit})),
                "currency": query("A currency's row, from layout 2 on.", &["currency"], json!({"currency": text})),
                "hold_counts": query("An account's holds by currency, from layout 3 on.", &["account"], json!({"account": text})),
                "accounts": query("A page of an owner's accounts, from layout 4 on.", &["owner"], json!({"owner": text, "after": after, "limit": limit})),
                "position": query("The totals of an owner's accounts, from layout 4 on.", &["owner"], json!({"owner": text})),
            },
            "examples": [{"account": {"account": "DE02"}}, {"holds": {"account": "DE02", "limit": 100}}],
        }))
    }
}
