# After an early close, a loss did not reach the next day

**Found by** a model that tested from outside. It is quartz-9.

**How it showed.** Another machine had closed today early, and later bytes were due tomorrow. After the loss of every disk, tomorrow's bill was a sure 0 of 19,747
bytes.

**Cause.** A machine marks each statement that it has not seen as still open. That guess was also used to say where late entries had been due.

**Fix.** When such a loss gets its last day, a new row carries it past the days that were closed by then. Commands of 0.6.0 pass over that row.

**Test.** `Stamps.ALossReachesPastADayThatAnotherMachineClosedEarly`.
