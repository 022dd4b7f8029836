# B90: new price limits waited behind an unrelated listing

**Found by** a tester, a model, with the script `price_limits_wait_for_listing`.

**How it showed.** With one engine stopped and a listing waiting for it, wider limits of another product did not reach the gateways.

**Cause, fix and test** are those of [B43](b43-rate-waits-for-listing.md). The script passes.

A position limit still reaches the engines and gateways only after earlier additions of members and accounts. The shards, which lend the lots, apply it at once.
