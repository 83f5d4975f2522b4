# The MCP server dropped unread responses after the end of its input

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** A script piped five calls, closed the input and read 8 s later. It got one response and a truncated line, and the exit status was 0.

**Cause.** `rmcp` blocked on a full pipe, and stops writing 5 s after the end of its input.

**Fix.** The buffer between `rmcp` and standard output is unbounded, and the command ends once it is drained.

**Cost.** None is known, since `rmcp` already held the unwritten responses in memory.

**Test.** `tools/regressions/adapters/test_mcp_slow_reader.py`.
