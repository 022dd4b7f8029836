# B291: in an overload, an `auto` order that opened kept a close in the Java client

**Found by** a tester, a model, as a lead in the fix of [B62](b62-cancels-behind-excess.md). A model reproduced it in the client's tests.

**Symptom.** While an `auto` order for more than the position was in transit, the position's only close failed as not sent.

**Cause.** The client lets one possible close of each position pass, and does not know the position.

**Fix.** A smaller order passes too. If the position covers an order that is no smaller, it also covers the one in transit, which is then the close.

**Test.** `SendWindowTest.closePassesBehindALargerAutomaticOrder` failed before.

**Cost.** A flood of `auto` orders with falling quantities passes the window.
