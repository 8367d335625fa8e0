# Corners in scenarios, the checker and the demo

**Decision (stands).** A corner is a convoy whose last car chooses among the others' cameras. Each drive's true positions go into the records, and the checker judges the frames that were shown against them.

| question | options | choice |
| --- | --- | --- |
| How does a scenario describe streets? | Lists of points; named layouts with ranges | Layouts and roles, which the benchmark's generator already drew. One line gives many drives, and both use one generator. Streets of one's own cannot be given. |
| What does the checker know? | The seed, from which it draws the drive again; the positions | The positions. A seed would judge old records by a newer generator. The judge gave the same counts from records as it had from the generator (6,893 due for 6,892, 89.6%, 11 wrong). |
| What is judged? | The car's picks; the frames shown | The frames. A pick only says which way the label points. |
| Is a wrong camera a violation? | A figure, since 1 in 1,000 is allowed; a violation | A violation, because a picture never misleads. So a scenario of thousands of drives will fail now and then, and the fault search draws no corners. |
| How do buildings weaken the radio? | A model of path loss round a corner; a range along the streets | A range, with a loss that grows over the next 30%. We had no measurement to fit a model to, and the range is a key. On a shared channel, contention does not know of the buildings. |
| What do the demo's cameras see? | The drawn country road; their own streets | Their own streets, by casting one ray for each column. A roadside camera that drove at 80 km/h would have shown nothing about corners. |

The logic that passes a screen from one camera to the next moved from the car's service into `CameraSwitch`, so that lab cars run the same code.

In the first demo the viewer signalled right, and rightly left the roadside camera for a car that looked right, just as a lorry came from the left. A chooser that knows no traffic cannot prefer the dangerous side. The demo's viewer now gives no signal.

A reader of the manual took the solid cone of the camera's view for an arrow that pointed the other way. It is now two rays.
