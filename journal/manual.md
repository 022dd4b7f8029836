# Shortening the manual

The README, `CONTRIBUTING.md` and `docs/` had grown from 27,525 words at 4d09a33 to 33,595 at d74faf4 and 36,358 at 8d8cc3d (`wc -w`). Each
fix had added its rule, constants and exceptions, often to two pages. An earlier pass that removed only repetitions and past figures (b6a4996) did not stop the growth.

So the pages were rewritten by one rule: keep what a reader cannot find in the code, or must be able to rely on. Commit 8d8cc3d has the longer text.

| Removed | Now in |
|---|---|
| Tuning constants of the allocation, the commit path and the channels | `FundsTargets`, `LimitPolicy`, `AllocationPolicy`, `ChannelConfig` and their neighbours |
| The table of escrow messages; the model check's properties | `cluster-protocol.xml`; `Property` |
| Tables of options; paging fields; minor metrics | `--help`; `openapi.yaml`; `/metrics` |

`formats.md`, `protocol.md` and `fix.md` are contracts with other people's programs, and kept their content.

A comparison with the code found two mechanisms that were documented but gone: the pacing of channels, and an election timeout of 350 ms on crowded hosts.

The archive's sizes in `docs/archive.md` were measured on one shard, with `generate --preset tidemark --gateways 2 --engines 1 --rate 40000 --duration 25`.

## Splits that were not made

| Candidate | Why it stays |
|---|---|
| The rollout of commands in `ledger` | It reads leases, deficits and the shard's own state, so its own package would need a wide interface. Parsing and planning moved to `ledger.command` |
| TLS and snapshot helpers in `protocol` | They already have the packages `net` and `base`, and `Tls` is a public name of the client |
| The FIX load driver in `cli` | A node's warm-up uses it |
| Checks that both the audit and the verifier make | The audit ships with the product, and the verifier must share no code with it |
| The callback from `Holder` to parked requests | `Holder` already queues the results, and calls back from three entry points only. Polling would repeat that loop in every caller |
