# S11, first part: an auto close that rests across an upgrade

**Found by** a tester, a model, by reading. **Ruled out for upgrades from 0.3.0, by reading; no fix is possible for earlier releases.**

Release 0.3.0 writes the flag into its snapshots, and this release reads it without a guard. Releases 0.1.0 and 0.2.0 resolved `auto` at the entry and kept nothing of it
(commit 0ab217fe added the field), so their snapshots do not have the information.

Such an order keeps the rule under which it was accepted: a replace beyond the position gets `insufficient_position`, and changes nothing. Guessing `auto` instead could open a position
for a member that asked for a close. The next settlement expires the order.
