# Exact numbers through MCP

`123456789012345678901234567890` in metadata came back as `1.2345678901234568e+29`. `rmcp` holds arguments and results as `serde_json::Value`,
so the number was rounded before a tool saw it. The first three options were rejected by reading the code.

| Option | Verdict |
|---|---|
| serde_json's `arbitrary_precision` | Cargo would enable it for the server too. It presents numbers as maps to `deserialize_any`, which the metadata's depth check and flattened fields use. |
| Refuse such numbers | Results would still round those that were written over HTTP. |
| Implement the protocol without `rmcp` | Version negotiation and cancellation would be ours to maintain. |
| Rewrite each line between the standard streams and `rmcp` (chosen) | Objects pass through it as strings. It costs another parse of each message, and also accepts hosts that send such strings. |

The same step drops arguments that are empty strings, so that no tool needs a rule of its own for hosts that send those for unset arguments.
