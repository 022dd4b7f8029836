# B52: a member's binary flood starved its FIX sessions

Found by a tester, a model, with the script `fix/binary_flood_starves_fix_sessions`: a FIX cancel waited for the whole 10 s of the flood, and the
session was logged out for silence. This is the FIX part of that bug.

## Cause

The loop polls the binary sockets first. They refilled the member's window and the room for excess before a FIX socket was asked.

## Fix

`ConnectionTurns` queues a member's refused connections, whatever their protocol. Once others have overtaken the first by 1,024 requests, they wait for it.
A connection with fewer than that in flight may use twice the room for excess, so another member's flood cannot fill it either.
`ConnectionTurnsTest` shows the turns, and failed before. The room for excess has no test of its own. The script passes: the slowest
cancel took 0.44, 0.52 and 1.06 s on a busy machine, which includes the 300 ms before an overload starts.

| Dropped option | Problem |
|---|---|
| Let FIX cancels and heartbeats bypass the window | They wait in the stream behind the session's own order |
| Give each connection a small window of its own | Many connections would bypass the congestion control |
| Alternate after each command | Two busy FIX sessions would submit one message in each loop iteration |

## Cost

A few comparisons for each command. A connection that stops asking, because its client reads too slowly, can delay its own member's others once, by 100 ms.
