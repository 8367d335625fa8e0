# A viewer whose feedback was late kept the others' pictures reduced

**Found by** a model that tested from outside, as axle-1. It is what the fix of [lane-1](lane-1-unheard-viewer-at-a-slow-camera.md) left. Release 0.4.0 is worse.

**How it showed.** One viewer's feedback was 400 to 550 ms late, or mostly lost, at a slow camera or among other streams. The other viewer's picture was reduced for up to 14 s at a stretch, and 26 s of 30.

**Cause.** A viewer was behind only if it lacked the last 8, 12 or 18 frames, which is 0.6 to 0.8 s there. One that was a little less late made every frame refer that far back, and the ration was never asked.

**Fix.** A viewer is also behind if it trails the foremost viewer by over 250 ms, and by more than one acknowledgement. All viewers acknowledge the same frames, so this does not catch the healthy
viewers of a slow camera, as a plain limit in time would. At 30 frames a second on an empty channel nothing changes.

On the real programs, the tester's case was reduced for 17.4 s of 30 before. With 550 ms, 400 ms, and 60%, 70% and 85% lost, it now has at most 4.9 s at a stretch, and 13 s in all.

**Cost.** Such a viewer is rationed like any other that lags, so in a hard scene it misses more frames. Four simulated streets with ordinary fades and bursts, at 15 and 30 frames a second and with generated
frames and a real clip, had the same shares of missed and reduced frames with the fix as without it.

**Test.** `SlowCamera.TheLimitsHoldBesideAReceiverWhoseFeedbackIsLate` failed before.
