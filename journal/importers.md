# Converting the previous release's state in `upgrade`

Today's classes had 112 version guards in 78 files, and the new marks and closes would have had to read the state of the rules that they replace.

| Option | Outcome |
|---|---|
| Guards in `readSnapshot`, as before | Rejected: the deleted rules' formats would stay in the product |
| Copy the frozen objects' fields to today's by name | Rejected on paper: a renamed field would be lost without an error |
| One importer that parses the old snapshot | Rejected on paper: snapshots are positional, so it would repeat about 3,400 lines of format |
| **The frozen state machine writes today's snapshot, section by section** | Chosen. An unchanged section is one call of its frozen class |

The importers are in the frozen packages, so they are compiled against the package-private classes. `ModuleDependencyTest` keeps them away from today's state machines, so they stay valid
as a step of the conversion once this release is frozen too.

*Nearly missed:* 0.4.0 called `onUpgrade` only on its own state machine. A log with entries of 0.3.0 and 0.4.0 needs that call on the frozen 0.4.0 too, so each release that the state
passes through now gets it.

The translations for Java clients before 0.4.0 are deleted, which closes B49 by an upgrade step. *Wrong guess:* that the client of 0.4.0 needs its JSON results filtered. It ignores unknown fields.
For unknown enum values, SBE can generate an `SBE_UNKNOWN` constant. That would have added a case to every exhaustive switch, in users' programs too, so the client decodes such a value as `NULL_VAL` instead.
