# Routing, files and commands across a split

The [protocol](shard-split.md) changes what a replica serves. Everything around it had assumed that the set of shards is fixed: the map, gossip, forwarding, the files under `--dir`, backups and the operators' commands.

## The map

Two children replace their parent, and a stale parent is ignored, so merges still commute. Each member derives both children from the activation, and the members that its record of the parent lacks are published later by their own child.

A callback from the replica was to trigger that. It would have left a window in which the replica refuses the other child's requests while its map still sends them to itself. Instead, each request compares the served id with that of its view, which costs one pointer load, and the first one to see a difference updates the map.
Only a request that is already past that check when the activation commits gets a refusal. Keeping every body so that it could be routed again would hold memory that the admission does not count, so such a request gets `no_peer`.

## A 421 at a forwarder

The plan was to merge the `shards` of the 421. They have no peer addresses, and for a scoped key their outer bounds are hidden, so they cannot become records. The forwarder fetches that member's map instead, with one call for all waiting requests, and routes again.
Trying further members without that works for one assistant, since half of the parent's members have it. It never works for a read of several shards, whose subrequest names the parent's whole range.

## Backups

Between the activation and the detach, the map has two children whose members all store the parent, and a partition can make that last.

| Option | Verdict |
|---|---|
| Refuse a backup in that phase | It would fail exactly when one is needed. |
| One file of the parent | Its source can be a member that lacks the other child's latest writes. |
| The replica names its served shard | A client could take the log for one that may link as the child. |
| The replica names its stored shard, and the command narrows that to the child that it asked | Built. A restored log is cleaned like any other. |

A scheduled `export-deletions` would have failed from the first split on, because its path is a file. The command now moves that file into a directory of the same name, and each child continues its parent's file.

## What the commands got wrong

- `compact --wait` waits until all members hold each other's entries. After a detach they never do, so it would have waited for an hour. It now starts again with the new shards.
- A cluster audit could compare its own digest from after the detach with a peer's from before. It now ends as incomplete.
- `cluster add --shard CHILD` edits `[[members]]`, but until `shard split --wait` has run, the commands took a child's members from a replica's map. A test found that the next command then refused to send the admin key to the new member.

## One name in two shards

A shard knew another's additions only through gossip, so for a few seconds both could add one name. Asking all members would cost a million calls while 1,000 nodes are added. Three members, chosen by a hash of the name, now remember each request for a minute.
A majority of them would close the gap in partitions too, but a cut-off region could then not add the member that it needs for a second copy. So an unreachable one is skipped, and a name that is still a member of one shard never counts as removed.
