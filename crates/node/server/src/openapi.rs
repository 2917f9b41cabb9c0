//! The parts of the OpenAPI document that no single route gives.

use crate::refusal::PROBLEM_JSON;
use stepwise_types::api::{Cause, Problem};
use utoipa::{
    OpenApi,
    openapi::{self, Content, Ref, ResponseBuilder, header::Header},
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
        }
    }
    document.to_pretty_json().expect("the document has only text keys")
}
