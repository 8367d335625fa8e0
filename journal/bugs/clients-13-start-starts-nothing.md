# Starting to stream reported success and started nothing

**Found by** a model that tested from outside. It is clients-13.

**How it showed.** With another source declared, the call gave true, and no frame came.

**Cause.** Any feed was taken for the config's.

**Fix.** The keeper knows which it holds. See [clients-15](clients-15-hung-camera-stops-the-api.md).

**Cost.** None.

**Test.** `CInterface.TheConfigsSourceIsNotSaidToStartWhileAnotherStreams`.
