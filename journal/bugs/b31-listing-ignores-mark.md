# B31: a listed contract ignored an earlier operator's mark

**Found by** a tester, a model, with the script `reports/listing_ignores_operator_mark`.

**How it showed.** A product was marked down to 93, and a month that was listed afterwards was marked at 100. Members that traded it at 93 got margin calls.

**Cause.** A new contract was anchored at its listing price before all events of the day. It missed the lead's anchor, and counted the trades that this had overridden.

**Fix.** The listing carries an anchor for each new contract: that of the largest unexpired contract, with the same stamps and the price converted. It includes a mark that is still
on its way to an engine, and confirms nobody's gains.

**A fix that was incomplete.** `MarkPropertyTest` failed on 2 of 300 seeds, in which the lead had its mark from trades before it took over. The new contract now starts from that mark.

**Tests.** `MarkStabilityTest.listedContract*` and `MarkPropertyTest`. The script passes.
