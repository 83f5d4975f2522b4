//! S2: a running replica's watermark never falls.

use recallstore_model::VersionVector;

use crate::model::holds_all;

pub fn check_watermark(node: usize, earlier: &VersionVector, later: &VersionVector) {
    require!("S2", holds_all(later, earlier), "node {node} fell from {earlier:?} to {later:?}");
}
