# A token has a part for each shard

## Problem

A token names sequences of origins, which mean something only in one shard's log. A session can use hundreds of shards, its writes must be ordered across them, and its token must survive a split.

## Decision

A token is a list of parts, each of which is the former token with the suffix `.ID`. The part of `s` has no suffix, so the tokens of 0.4.0 are valid unchanged. A test holds one that the encoder of 0.4.0 produced.

- **The signature is a second hash,** keyed by the first. With the id appended to the payload, that concatenation would have been a valid part of `s`, because the decoder ignores trailing bytes.
- **A replica verifies only what it needs:** the parts that are related to its shard, and any other whose timestamp is later. It reads that timestamp from the first 16 characters. All other parts go back as text, and their own shards report an invalid one.
- **The response is a function of the request's text, the new state and the shard id at that moment.** The first plan was to keep the decoded parts from the start of the request. But if a split is activated in between, the replica's own part has become an ancestor's, and the sibling needs a copy without the new write. Walking the text again needs no state for that case.
- **A response returns the placeholders that it was sent.** A program that passes such a token on then gets 409, instead of silently losing read-your-writes in one shard.
- **The receipts within a batch have only their own part.** 1,000 receipts with 32 KiB each would have been a response of 32 MB.

## Cost

The time to decode a token and encode the response, with the range check, as the best of 300 rounds on a loaded machine. A search of 133 memories took about 40 µs there.

| Token | Bytes | µs | Added, as a share of that search |
|---|---|---|---|
| One shard | 71 | 1.13 | |
| One part of 16 shards | 77 | 1.47 | 0.8% |
| That part and a later one of another shard, as a routing client sends | 155 | 2.41 | 3.2% |
| 16 parts, as from curl | 1,247 | 5.10 | 10% |
| 64 parts | 5,119 | 9.49 | 21% |

The second signature check is most of the third row. A client could omit the latest part from reads, but then their tokens would not advance the session's time in that shard.

## Not verified

The rules for ancestors and descendants have unit tests only, since no shard can split yet.
