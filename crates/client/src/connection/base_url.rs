//! The server and the path prefix through which a replica is reached.

use http::Uri;
use recallstore_api::ReplicaUrl;

pub(super) const SYNTAX: &str = "http://HOST[:PORT][/PATH] or https://HOST[:PORT][/PATH]";

pub(super) struct BaseUrl {
    pub server: ReplicaUrl,
    /// It is empty, or starts with a slash and does not end with one.
    pub path_prefix: String,
}

impl BaseUrl {
    /// With `balancer_url`, any other `url` is reached under that URL's `/replicas/HOST:PORT`.
    pub fn resolve(url: &str, balancer_url: Option<&str>) -> Option<Self> {
        let [url, balancer_url] =
            [url, balancer_url.unwrap_or(url)].map(|url| url.trim_end_matches('/'));
        let mut base_url = Self::parse(balancer_url)?;
        if url != balancer_url {
            base_url.path_prefix += &format!("/replicas/{}", ReplicaUrl::parse(url)?.authority);
        }
        Some(base_url)
    }

    fn parse(url: &str) -> Option<Self> {
        let uri: Uri = url.parse().ok().filter(|_| !url.contains(['?', '#']))?;
        let path_prefix = uri.path().trim_end_matches('/').to_owned();
        Some(Self { server: ReplicaUrl::parse(url.strip_suffix(&path_prefix)?)?, path_prefix })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_reached_under_the_path_of_its_balancer() {
        let resolve_url = |url, balancer_url| {
            let base_url = BaseUrl::resolve(url, balancer_url)?;
            Some(format!("{} {}", base_url.server.authority, base_url.path_prefix))
        };
        let balancer_url = Some("https://b/memory/");
        assert_eq!(resolve_url("https://a:1/", None).unwrap(), "a:1 ");
        assert_eq!(resolve_url("https://b/memory", balancer_url).unwrap(), "b /memory");
        assert_eq!(resolve_url("https://a:1", balancer_url).unwrap(), "b /memory/replicas/a:1");
        for url in ["https://a/b?c", "https://a/b#c", "https://u@a/b", "ftp://a/b", "a/b", ""] {
            assert_eq!(resolve_url(url, None), None, "{url}");
        }
    }
}
