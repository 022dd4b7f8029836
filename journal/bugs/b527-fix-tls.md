# B527: the FIX port closed on TLS 1.2 without an alert

The FIX port shared the transport of the binary protocol, which accepts only TLS 1.3 and closes its socket without a record, because a truncated frame is never delivered.
FIX engines and their proxies often have only TLS 1.2, and OpenSSL 3 reports a close without `close_notify` as an error.

The FIX port now accepts both versions, and writes the pending alert or `close_notify` before it closes, if the socket has room. It refuses a renegotiation, which would
let one connection occupy the handshake thread and suspend its own output. The tests in `FixTest` failed before.

The other ports are unchanged. A peer takes any TLS error for a refusal, which a close during a handshake would then become.
