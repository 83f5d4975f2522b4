//! Chooses the member with which a replica gossips in each round.

use recallstore_model::{Member, ReplicaName};

use crate::sharding::directory::ShardView;

const MAX_PARTNER_COUNT: usize = 4;
/// One round in this many replaces the oldest partner.
const REPLACEMENT_PERIOD: u32 = 10;
/// One partner in this many is chosen among all regions, and the others within the replica's own.
const REMOTE_PARTNER_PERIOD: u32 = 10;

/// A few random members of other shards, which change slowly. A new one in each round would cost a
/// TLS handshake in a large cluster, and none in a small one, whose connections stay open.
#[derive(Default)]
pub(super) struct Partners(Vec<Member>);

impl Partners {
    /// Returns `None` if the chosen shard has no members.
    pub fn choose_partner(&mut self, view: &ShardView, region: &str) -> Option<Member> {
        self.0.retain(|partner| !view.removed_names.contains(&partner.name));
        if self.0.len() == MAX_PARTNER_COUNT {
            if fastrand::u32(..REPLACEMENT_PERIOD) > 0 {
                return fastrand::choice(&self.0).cloned();
            }
            self.0.remove(0);
        }
        let partner = choose_member(view, region)?;
        self.0.push(partner.clone());
        Some(partner.clone())
    }

    /// Call after a failed exchange, so that the next round tries another member.
    pub fn remove_partner(&mut self, name: ReplicaName) {
        self.0.retain(|partner| partner.name != name);
    }
}

/// Returns a random member of a random other shard.
fn choose_member<'a>(view: &'a ShardView, region: &str) -> Option<&'a Member> {
    let (records, own_id) = (view.map.records(), view.own_record().id);
    let index = fastrand::choice(0..records.len() - 1)?;
    let members = &records[index + usize::from(records[index].id >= own_id)].members;
    let local_members = Vec::from_iter(members.iter().filter(|member| member.region == region));
    let local =
        fastrand::choice(local_members).filter(|_| fastrand::u32(..REMOTE_PARTNER_PERIOD) > 0);
    local.or_else(|| fastrand::choice(members))
}
