/* Rules 9 and 10 of journal/ledger-epochs.md: what one stamp shows after every disk is lost at once.
 *
 * A bill shows the early row and stamps the shard. The late row is acknowledged at any time. Each disk is copied
 * at a moment of its own, and the disaster leaves it empty, as that copy, or restored from it. Up to COVER of the
 * lost disks may return later. A sure bill must have the early row. It must have the late one too, unless a disk
 * was put back to a copy that has the stamp, which no rule can notice. */
#include "quorum.pml"
#define EARLY 1
#define LATE 2
#define STAMP 4
#define WENT_ON_WITHOUT 8  /* the row of a cold start that lacked the stamp */

byte disk[N], spare[N];
byte read_homes, returned;
bool noted, struck, late_promised, excused;
hidden byte i, holders, all;

inline holders_of(row) {
  holders = 0;
  for (i : 0 .. N - 1) { PUT(holders, i, disk[i] & row) }
}

inline save(row, h) { d_step { !struck; disk[h] = disk[h] | row } }
inline take_copy(unused, h) { d_step { !struck; spare[h] = disk[h] } }

/* Homes are alike, so the bill reads the first ones. It writes the early row back to them. */
inline bill() {
  d_step {
    !read_homes;
    for (i : 0 .. MAJORITY - 1) { disk[i] = disk[i] | EARLY }
    read_homes = BIT(MAJORITY) - 1
  }
}

inline stamp(unused, h) {
  d_step {
    !struck && read_homes && (IN(read_homes, h) || STAMP_ANY_HOME);
    disk[h] = disk[h] | STAMP;
    holders_of(STAMP);
    noted = COUNT(holders) >= MAJORITY
  }
}

/* A pull may break off after any row. */
inline pull(h, from, rows) { d_step { from < N; disk[h] = disk[h] | (disk[from % N] & (rows)) } }
#define pull_from(from, h) pull(h, from, EARLY) :: pull(h, from, (STAMPS_COME_FIRST -> STAMP : 15))

/* All then start cold, and merge from each other. */
inline strike(restored) {
  d_step {
    noted && !struck;
    struck = true;
    holders_of(LATE);
    late_promised = COUNT(holders) >= MAJORITY;
    all = 0;
    for (i : 0 .. N - 1) { all = all | spare[i] }
    WHEN(restored && !RESTORE_STAMPS, all = all & ~STAMP);
    excused = !restored && (all & STAMP);
    WHEN(!(all & STAMP) && !NO_ROW_FOR_A_START && (restored || !ROW_ONLY_ON_NEW_DISKS), all = all | WENT_ON_WITHOUT);
    for (i : 0 .. N - 1) { spare[i] = disk[i]; disk[i] = all }
    skip
  }
}

/* It catches up before it answers. */
inline bring_back(unused, h) {
  d_step { struck && COUNT(returned) < COVER; ADD(returned, h); disk[h] = spare[h] | disk[(h + 1) % N] }
}

inline later_bill(unused, first) {
  d_step {
    struck;
    all = 0;
    for (i : 0 .. MAJORITY - 1) { all = all | disk[(first + i) % N] }
    WHEN((all & STAMP) && !(all & WENT_ON_WITHOUT),
         assert((all & EARLY) && ((all & LATE) || !late_promised || excused)))
  }
}

active proctype shard() {
  do
  :: bill() :: strike(true) :: strike(false)
  EACH(save, LATE) EACH(take_copy, 0) EACH(stamp, 0) EACH(bring_back, 0) EACH(later_bill, 0)
  EACH(pull_from, 0) EACH(pull_from, 1) EACH(pull_from, 2)
  od
}
