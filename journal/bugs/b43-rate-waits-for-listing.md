# B43, second half: a margin rate waited behind an unrelated listing

**Found by** a tester, a model, with the script `ledger/margin_rate_waits_for_listing`.

**How it showed.** With an engine stopped, a new product and its margin rate waited, as documented. A later rate of another product then did not reach the gateways either.
New price limits of any contract waited behind any listing.

**Cause.** All rates shared one subject with the settlement, so that they kept their order with it, and thereby with each other. Limits shared one with listings.

**Fix.** A change now reads or writes a subject, and two readers commute. A rate reads the margin terms that a settlement writes. Limits read the daily prices and their
own contract's listing, and keep their order within a product.

**Test.** `ListingTest.marginRateAndLimitsOvertakeARateThatWaitsForItsListing`. The script passes.
