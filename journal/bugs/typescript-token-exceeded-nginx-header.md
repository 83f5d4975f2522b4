# The TypeScript client's token exceeded nginx's header line

- **Found by:** An independent tester, which is a model, with 96 shards behind nginx before release 0.5.0. `listConflicts` failed there against a server that still needed all parts for one page.
- **Cause:** The client sent all of the up to 64 parts that `token_part_required` names, which can take 12,800 bytes. It also merged a burst's parts only beyond 6,000 bytes, although 512 placeholders take 5,632 more.
  nginx answers such a header with 400, and a long URL with 414. The client took both for failures of a replica, retried until its timeout, and called the outcome of a write unknown.
- **Fix:** Only the first named part is required, and the others are sent while they fit. The required number quadruples with each refusal, so a page that needs all 96 parts takes 8 requests instead of 5.
  The threshold for a merge counts the placeholders and the unknown puts. Both answers of nginx are refusals.
- **Still open:** A page of assistants does not end before its first item, so it needs the parts of all empty shards before that. The server should return an empty page, as it does for conflicts.
- **Test:** The tests with `createMockedClient` in `clients/typescript/tests/sessions.test.ts`, and "a write whose URL or header is too long for nginx is refused" in `methods.test.ts`.
