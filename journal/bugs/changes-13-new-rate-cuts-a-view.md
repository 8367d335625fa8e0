# New settings cut a view that had begun

**Found by** a model that tested from outside. These are changes-13 and alder-5.

**How it showed.** A viewer that joined within a second of the last one's leaving lost its view for up to 5 s. A change of the stream's key let waiting settings end the stream.

**Cause.** The car opened its source again up to a second after its core had taken the settings. The core took a stream that awaited its viewers' rejoins for one that nobody watched.

**Fix.** The source is opened again only while nobody watches, and the core waits for the rejoins.

**Test.** `FleetSettings.WaitThroughAChangeOfTheStreamsKey`, and `test_new_rate.py`.

**Cost.** A rate can wait for one more stream, while the car's status already shows it.
