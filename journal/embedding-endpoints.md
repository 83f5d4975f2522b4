# Embedding plain text in the clients

**Problem.** MCP could not search an application's memories by meaning, and the application's vector searches skipped what MCP had added, because only the application had the model.

**Where the model runs.** In the caller. A replica that called an endpoint would make a cut-off region depend on it, and two attempts of one write could store different vectors.

| Choice | Rejected | Reason |
|---|---|---|
| `embed` takes a list of texts | One text | A batch of 1,000 would make 1,000 requests. LangGraph's `embed` and `SentenceTransformer.encode` have the same form. |
| Python embeds before the transport | A new kind of step in `Steps` | The model's time would hold a `max_concurrency` permit, and count against the call's timeout. |
| `reqwest` in the CLI | Our own connection pool | Public endpoints need the system's certificates and proxy variables, which the client deliberately ignores. |
| The default float encoding | `encoding_format: base64` | Not every compatible server has it. The parser accepts both. |
| A plain query is hybrid, with the store's default weight | A higher weight for MCP | The two data sets of `docs/search.md` disagree, so `mcp --vector-weight` leaves it to the user. |

**Models do not return the same bits twice.** That broke two assumptions.

- A repeated import compares each line with the stored memory. With noise, every line of a resumed import would be reported as changed. Ids are now hashed before the embedding is added,
  and a differing line is read back and accepted if its text and metadata are equal and its vector is within 3%, the bound that the mem0 adapter already uses. That costs one get for each such line.
- A write that is repeated in a new call has another fingerprint, and gets `idempotency_conflict`. Nothing is duplicated. Leaving the vector out of the fingerprint would let two different writes share a key, so this stays, and the manual says so.

**Changing the model.** The recipe searches the old model's memories first and the new model's second, in one session. In the other order, a memory that is converted between the two searches is in neither result.
