//! Turns a `behind_token` refusal into `session_write_lost` if waiting cannot help.

use std::task::Poll;
use std::time::Duration;

use recallstore_replica::Replica;
use tokio::time::{sleep, timeout};

use super::response::{Response, render_error};
use super::session_token::RequestToken;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A member that does not answer within this time is about to count as unreachable.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the response for a request whose token names a lost write, and otherwise `None`.
pub(super) async fn report_lost_write(
    replica: &Replica,
    request_token: &RequestToken,
) -> Option<Response> {
    let token = request_token.decode_token(false).ok()?;
    let check = replica.session_losses().start_loss_check(&token)?;
    let wait_for_members = async {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Poll::Ready(loss) = replica.session_losses().poll_loss_check(check, &token) {
                return loss;
            }
        }
    };
    let loss = timeout(CHECK_TIMEOUT, wait_for_members).await.ok()??;
    let (mut error, read) = (loss.error, request_token.build_read_fields(&loss.context, false));
    // The command line prints only the message.
    error.message = format!("{error}: {}", read.token);
    Some(render_error(error, Some(read)))
}
