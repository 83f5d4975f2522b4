# Short tokens that do not depend on the member list

## Problem

A token omitted writes that all members had held, and set a flag. A process served such a token once it had caught up with all members, or with a peer that had.
"All members" comes from the log, so two replicas that both lost an addition took themselves for the whole cluster, and answered without a write that only the
added member held (2 of 30,000 seeds).

## Options

| Option | Result |
|---|---|
| Never omit a write | About 14 more characters for each restart of a replica that the session writes to, without a bound. |
| A trace of the membership in the token | The first guess, and it fails on paper. A token that was shortened *before* the addition has no trace of it, yet its write can end on the added member alone. |
| Keep the members outside the data directory | A restored machine loses those too. |
| A count or hash of the omitted writes | Other entries make up a count, and a late unacknowledged entry changes a hash for ever. |
| A separate log entry that depends on the omitted writes | Exact, but it takes a sequence that no client can explain, and the black-box check counts gaps exactly. |
| **The session's next entry depends on them (chosen)** | Exact, with no new entry and no state. |

## Design

Skips already had dependencies, which a replica must hold before it serves. Now any entry can have up to 15, of 16 bytes each. The count is in four unused bits of
its flags, so other entries keep their bytes. The token lists that entry and drops its dependencies. A replica that lacks the entry answers `behind_token`, and one
that lacks a dependency answers `catching_up`. The rule is transitive, and says nothing about members or disks. A bare entry keeps its dependencies, a skip inherits
them, and a repair that replaces an entry by a skip takes a superset from the summaries.

- Only writes that every member has held are omitted, so a dependency never stops a replica with a current disk (E3). A wrong `held_by_all` now costs S3 nothing.
- Only finished origins are omitted, so a cluster without restarts stores no dependency. A token can therefore list one write per member beyond its 8.
- The entry can be lost with its region. So the token remembers the omitted writes until every member holds the entry, and lists them again if `force` releases it.
- Merging tokens is still a union, so neither client changed. A restored cluster has another token key, as before.

The flag, its heartbeat field and the vouching for new members are gone. So is their cost: a region that restarts while cut off now serves every token.

## Lost writes

Any removal without a drain used to let the members take any write for lost, including those of a member that they had forgotten. Survivors cannot tell that from a
real loss, so it is now the operator's decision alone: the removal used `force`, and the write's origin is that replica. The survivors may never have seen the origin,
so an incarnation now has 16 bits of its name's hash and 48 random bits. A thousand starts of one replica collide with a probability of 2 in a billion.

The price: a session whose write was on a wiped member and on a removed one is no longer released. It is refused, as after any loss of two disks. [lost-writes.md](lost-writes.md) replaced this rule.

## Evidence

The scenarios are in `tokens.rs`. Incarnations and entry sizes changed, so the two seeds may no longer take the same course, and that they pass proves little.
With the rule disabled, 200 seeds showed no violation, and the scenarios do. In 40 seeds, 350 entries had dependencies.
