# B69: an order in transit traded after `cancelAtEngines` had succeeded

- **Found by** a tester, a model, on 0.3.0.
- **How it showed.** The network between a Java client and a healthy gateway failed for 1.2 s. The call succeeded with no awaited gateway. TCP then
  retransmitted an earlier order, which filled 50 lots.
- **Cause.** The client could overwrite only its own copy of the order, and it ignored the failure of the mass cancel behind it.
- **Fix and tests.** Those of [B20](b20-cancel-at-engines-full-queue.md): the gateway refuses the retracted request ids.
