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

## Times

Two shards behind nginx, all-MiniLM-L6-v2 on the CPU, an optimized build, and a load average of about 70. The figures are medians.

| Interface | Without a model | With it | The endpoint alone |
|---|---:|---:|---:|
| `add`, ms | 16 | 52 | 16 |
| `search`, ms | 20 | 37 | 16 |
| MCP `search_memories`, ms | | 26 | 16 |
| `import` of 2,000 short texts, s (one run) | | 3.5, and 4.4 when repeated | 18 for one request at a time |

With an `embed` that returns a constant, Python took 250 to 264 µs of CPU for a search against 200 to 286, and 21 to 31 ms for a batch of 1,000 against 19 to 25. Node showed no difference.
"Which food must I avoid?" found the peanut allergy, and MCP and a Node client found each other's memories by questions that share no word with them.
