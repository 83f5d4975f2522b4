# The TypeScript client ignored or changed some arguments

- **Found by:** An independent tester, which is a model, with the packed package before release 0.5.0.
- **Cause:** The client relied on the replica to refuse unknown options, but the constructor, `writeBatch`, the lookups and two lists do not send theirs. So `writeBatch` with `ifMatch` wrote unconditionally, and a misspelled `durability` gave the weaker one.
  A filter whose conditions were inherited matched every memory. `undefined` in an array was stored as `null`, and `limit: null` listed nothing. An iterator ignored an abort until its next page.
  An `AbortController` as `signal` left a timer behind, whose exception later ended the process.
- **Fix:** Each of those arguments is a `TypeError` before any request, and an iterator checks its signal before each item.
- **Test:** `clients/typescript/tests/methods.test.ts`.
