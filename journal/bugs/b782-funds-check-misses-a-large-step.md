# B782: the funds check overlooked a step of 100 lots

Seed 830059 failed with a shortfall of 600.00 at constant marks. A close of 100 lots had raised the requirement by less than the margin of ten lots, and so passed as a
[step](../../docs/gateway.md#without-funds), which may cause a shortfall. The check assumed that only the workload's small closes are steps.

It now skips that rule only if a gateway has had a response to its request for a step permit. So it also covers the runs with small closes that took no step.
