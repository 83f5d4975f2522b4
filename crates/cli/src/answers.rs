//! Sends one request to several replicas, and prints one row for each.

use anyhow::Result;
use recallstore_client::{Error, ReplicaClient};
use serde::Serialize;
use serde_json::json;

use crate::output::{print_json, print_table};

pub struct Answer<T> {
    pub url: String,
    pub result: Result<T>,
}

/// Sends a request to all replicas concurrently.
pub async fn query_replicas<T, E, F>(
    replicas: Vec<ReplicaClient>,
    send_request: impl Fn(ReplicaClient) -> F,
) -> Result<Vec<Answer<T>>>
where
    T: Send + 'static,
    E: Into<anyhow::Error> + Send + 'static,
    F: Future<Output = Result<T, E>> + Send + 'static,
{
    let spawn_request =
        |replica: ReplicaClient| (replica.url().to_owned(), tokio::spawn(send_request(replica)));
    let tasks: Vec<_> = replicas.into_iter().map(spawn_request).collect();
    let mut answers = Vec::new();
    for (url, task) in tasks {
        answers.push(Answer { url, result: task.await?.map_err(E::into) });
    }
    Ok(answers)
}

pub fn print_answers<T: Serialize, const N: usize>(
    answers: &[Answer<T>],
    as_json: bool,
    header: [&str; N],
    format_row: impl Fn(String, &T) -> [String; N],
) -> Result<()> {
    if as_json {
        let objects: Vec<_> = answers.iter().map(Answer::to_json).collect();
        return match objects.as_slice() {
            [object] => print_json(object),
            _ => print_json(&objects),
        };
    }
    let rows = answers.iter().map(|Answer { url, result }| match result {
        Ok(response) => format_row(url.clone(), response),
        Err(error) => {
            let is_refusal = matches!(error.downcast_ref(), Some(Error::Refused(_)));
            let state = if is_refusal { "refused" } else { "no answer" };
            std::array::from_fn(|index| [url, state, "-"][index.min(2)].to_owned())
        }
    });
    print_table(header, rows)
}

impl<T: Serialize> Answer<T> {
    fn to_json(&self) -> serde_json::Value {
        let mut object = match &self.result {
            Ok(response) => json!(response),
            Err(error) => match error.downcast_ref() {
                Some(Error::Refused(detail)) => json!({ "error": detail }),
                _ => json!({ "error": { "message": error.to_string() } }),
            },
        };
        object["url"] = json!(self.url);
        object
    }
}
