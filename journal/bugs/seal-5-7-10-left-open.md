# Three finds in the mends of keys that are left open

**Found by** a model that tested from outside, as seal-5, seal-7 and seal-10. The mends of [keys-1](keys-1-revoked-before-it-began.md) and
[keys-2](keys-2-parked-car.md) brought them, and stay, because the old bugs were worse. seal-5 has since been [mended](seal-5-thin-stream-without-repairs.md).

- **seal-5.** Viewers of a sender whose repairs are off pay for their inquiries by their own cap. With a sender's cap of 1% at 0.1 Mbps, the stream cost 1.36%. No
  breach of 8% was seen. The welcome could carry the sender's cap. `KnownBugOfInquiries.ViewersKeepToTheLowerCapOfASenderWithoutRepairs` shows it.
- **seal-7** has since been [mended](seal-7-shorter-renewal.md).
- **seal-10.** Each inquiry leaves the car one more entry to report, and `close` names that car as unreported. The bill still equalled the bytes on the wire, so no
  promise is broken. An inquiry could keep its session.
