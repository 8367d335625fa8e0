# The switches that are off by default

**Decision.** Each switch that is off by default says beside its definition what it gains, and why it is off.

**Status.** It stands.

Each switch says beside its definition what it gains, why it is off and when to turn it on. This page lists them, and gives the reasons for those
that no measurement decided.

| switch | where | the decision |
| --- | --- | --- |
| `resend`, `--direct-resend` | a car, the lab | [airtime](airtime.md), [one resend](one-resend.md) |
| `reencode`, which is on since 0.4.0 | a car | [cameras](cameras.md), [H.264 cameras](h264-cameras.md) |
| `shared_clock`, `shared_clock_ms` | a car, a scenario | [the shared clock](shared-clock.md) |
| `keep_video_minutes` | a car | [the driver's record](driver-record.md) |
| `drx_inactivity_ms`, `triggered` | a scenario | [sleeping modems](sleeping-modems.md), [a busy street](busy-street.md) |
| `counted_timestamps` | a car | [the capture clock](capture-clock.md) |
| `record` | a car | [processes](processes.md) |
| `autostart` | a car | An offer lets any car of the fleet watch, so installing the program must not make one. It has no effect on speed. |
| `built_in`, `adaptive` | a scenario | [pieces](pieces.md), [small frames](small-frames.md) |
| `keyframe_on_request`, `stock_player` | a scenario | [pass-through](pass-through.md) |
| `chain`, `beacons`, `one_way`, `held` | a scenario | [the repair path](repair-path.md), [the channel](channel-model.md), [link models](link-models.md) |
| `handoff_new_address` | a scenario | It describes a carrier, not the product. The default assumes that a handoff keeps the car's address. |
| `silent_outages` | a scenario | [cars that are not told of outages](bugs/J57-lab-tells-of-outages.md) |
| `--ignore-syncs` | `sidelink run` | It plants a fault, to show that the check of promise 4 can fail. |
| `SIDELINK_BENCHMARKS` | the build | It needs GStreamer's and SRT's headers and matplotlib, which nothing shipped does. |
| `SIDELINK_FUZZERS` | the build | [security tests](security-tests.md) |

Flags that choose what one command does, such as `--early`, `--finish`, `--accept-loss` and `--stop-at-first`, are not settings, and their help says
when to give them.
