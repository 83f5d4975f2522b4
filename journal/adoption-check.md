# Three adoption jobs, done from the manual alone

The packages were installed outside the checkout. The cluster had two shards in two regions, behind `deploy/nginx.conf` with TLS and a path prefix. The model was all-MiniLM-L6-v2 behind `examples/embedding_server.py`.

| Job | What failed | Change |
|---|---|---|
| A Node assistant and a host with the official MCP SDK recall each other's memories, and set and extend `expires_at` | The manual's MCP configuration exits behind an `https` balancer, and the host reports only "Connection closed". The error did not name the missing variable. | The manual and the error name `RECALLSTORE_CA_CERT`. |
| | The SDK warned of the schema format `uint`. | The schemas use `int64`. |
| A store that mem0 created in Qdrant moves in (105 memories, 7 filters, 42 searches) | 8 searches had another order, and each search with a keyword match had other scores. The source had no keyword scores, which is the default without `fastembed`, and the adapter always added its own. | The option `keyword_search`. With it, all searches are equal, and the scores within 5e-8. |
| | `get_all` of an agent or run returned 20 other memories. | The copy keeps the source's order. |
| | The copy silently dropped expired memories, which `show_expired` had returned. | The recipe sets `keep_expired`, and says what happens without it. |
| | An `expiration_date` of 9999-12-30 got a 400. 9999-12-31 worked only because its next day overflowed. | The year 9999 means no expiry. |
| | The copy was slow. | See [moving in](moving-in.md#mem0). |
| An operator finds a hot tenant and a lost write, and opens the trace's link in a new browser session | Conflicts were listed only for an assistant that the operator already knew. Selecting "Conflicts" kept showing the ordinary memories until "Search" was pressed. | The button "Conflicts of all assistants". A change of the query's kind runs it. |

Reading the copy's code showed that an entity with more links than fit in 64 KiB would end it. It now keeps the first 1,400, at which mem0's boost is below 0.001. A refused record is named by its id.

112 variants of a JSON Lines file and a JSON array (encodings, line ends, number and date formats) gave no misread. The differences were in the whitespace and key order of metadata, which is stored as written, or were real changes of a value.
Each of the 19 rejections names the line or element. A file whose lines end in a bare CR gets only "trailing characters".
