# `DELETE /v1/streaming` claimed to stop a sidelinksink

**Found by** a model that tested from outside. It is screens-18.

**How it showed.** The answer had `streaming: null`, and the video went on.

**Cause.** The next picture of a pipeline or a program starts the stream again.

**Fix.** The request is refused with 409 and the reason while such pictures stream.

**Test.** `Sink.test_the_local_api_does_not_claim_to_stop_the_pipeline`.

**Cost.** None.
