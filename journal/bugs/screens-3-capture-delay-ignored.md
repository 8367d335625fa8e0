# sidelinksink ignored the camera's declared delay

**Found by** a model that tested from outside. It is screens-3, and inputs-3.

**How it showed.** With `capture_delay_ms = 30`, 238 of 238 pictures were shown late.

**Cause.** Only V4L2 and network cameras read the key. The library, and so the sink, accepted it and did nothing, as did files and drawn roads.

**Fix.** Every way in takes the delay off. Reading the config's code showed more keys that were accepted and ignored, and these are now refused:
`sensor_count_bytes` with no source or a drawn one, or with a program's pictures that have no count; `require_reports` and `[video] interface` with no
network camera; `width` and `height` of an RTP output; and `group`, `peers` and `listen` with a maker's sockets.

**What lost.** Applying it only in the sink would have left the same trap for a program that passes a driver's timestamps to the library.

**Test.** `Sink.test_the_declared_delay_comes_off_every_deadline` and its neighbours in tests/programs/test_pipelines.py, and
`CarConfig.NamesTheLineAndTheCause`.

**Cost.** A program that already gives true capture times, or a `ts-offset`, and also has the key now counts the delay twice. That loses frames, and
shows none late. A config with a refused key does not start.
