# B4: `desk deposit` reported a refusal for a deposit that was applied

- **Found by** two testers, both models, with `ledger/unknown_outcome_reported_as_refusal` and `operator/deposit_outcome_hidden_by_retry`.
- **How it showed.** The first request ended with 503, and the command's own repetition with 429. It printed the 429 without the id, so the operator's
  repetition paid twice. `replace-token` deleted the file of a token that was in force.
- **Cause.** `ApiClient` let the second attempt's refusal replace the first attempt's unknown outcome.
- **Fix.** After an attempt that may have reached a node, every failure is an unknown outcome. `ApiCommand.sendKeyedChange` is the one place that prints the id or key.
- **Test.** `UnknownOutcomeTest`: 9 of its 11 cases failed before the fix.

## The same mistake elsewhere

- `HttpURLConnection` itself repeats a request whose connection closes before the response, so a 429 could hide an attempt that `ApiClient` never saw.
  Fixed-length streaming turns that off.
- A truncated response ended in a stack trace without the id.
- Ctrl-C during the wait printed nothing. A shutdown hook now prints the id.

## Rejected

The testers suggested trusting a 422 of the second attempt. But the first request may still wait in a paused node, and a refusal that the ledger
does not record under the id would not stop it.
