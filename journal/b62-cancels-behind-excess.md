# B62: cancels wait behind the excess of an overload

Found by a model in the measurements of `overload.md`. **Open.** `OverloadTest.requestsStayTimelyWhenTheRejectionsAloneExceedTheGateway` shows it.

**Cause.** A client's requests are one numbered stream, and each rejection is logged. Once the excess takes longer to reject than to send, the backlog in the socket and the client grows without bound, and a cancel
in that stream waits for all of it.

No fix was built. The node cannot see a cancel before it has read what precedes it, so a cheaper rejection only raises the rate at which this starts. A bound needs a client that sends cancels on a session of their own,
or fails the orders that it has not sent yet. The former needs a rule for a cancel that overtakes its order.

Since B52, a cancel on another connection of the member does not wait for the flood, and neither does a cancel-all at the engines.
