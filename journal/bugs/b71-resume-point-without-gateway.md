# B71: a resume point skipped the fills of a gateway that it lacked

- **Found by** a tester, a model, on 0.3.0.
- **How it showed.** A drop copy connected while a gateway was stopped, saved its resume point and closed. The next client got neither that gateway's 10 later fills nor `onGap`.
- **Cause.** `SessionOptions` took a missing position for "new events only".
- **Fix.** A missing position is 0. The client gets all retained events of that gateway, or the gap with its snapshots.
- **Test.** `MemberClientTest.gatewayThatAResumePointLacksIsReadFromItsStart` failed before the fix.
- **Cost.** Those events can include some from before the first client's logon. The point has no time, so the only alternative was to lose events.
