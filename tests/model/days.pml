/* Rules 1 to 8 of journal/day-files-first-design.md, on which erasure would build: one entry, while its day becomes a file.
 *
 * One or two CLOSERS each draft a file, and may stop for good after any step. The ballots are rows, so by homes.pml
 * a read of them sees every write that has ended. With LOSSES, disks are lost any number of times, one at a time,
 * and come back empty or with whatever they might once have held. No sure bill may lack the entry once it is
 * acknowledged, or move it out of a day that has shown it. The file that is agreed on must never change or be lost.
 *
 * `check.py days N=3 CLOSERS=2 LOSSES=1` takes two minutes, so the tests search its halves. */
#include "quorum.pml"
#if N != 3
#error A home catches up from all the others here, which is the rule only for three.
#endif
#define FILE(closer) BIT(closer)  /* stands for the hash of its latest draft */
#define HAS_ENTRY(file) (((file) & with_entry) != 0)
#define NAMED (decided -> decided : (accepted[1] -> accepted[1] : accepted[0]))
#define BUT(h) (ALL & ~BIT(h))  /* a majority */

mtype = { idle, drafted, prepared, comparing, shipping, adopting, checking, deciding, ended };
mtype step[2] = idle;
byte proposal[2], receipts[2];
byte fenced, accepted[2], decided;  /* the ballots. Closer 1 has the higher */

byte rows, files[N], unsynced[N], made, with_entry;
byte lost, behind, merged, wanted;  /* the one disk that counts against the cover, and how far it has come */
bool written, acknowledged, shown;
hidden byte i;

inline check_file_is_held() { assert(!NAMED || ((files[0] | files[1] | files[2]) & NAMED)) }

inline save(unused, h) {
  d_step {
    !IN(behind, h);
    printf("home %d saves the entry\n", h);
    written = true;
    ADD(rows, h);
    acknowledged = acknowledged || COUNT(rows & ~behind) >= MAJORITY
  }
}

/* Before the fence, and so with bills going on. The packer's own rows are enough for it. */
inline draft(k, h) {
  d_step {
    step[k] == idle && k < CLOSERS;
    printf("closer %d drafts a file at home %d\n", k, h);
    proposal[k] = FILE(k);
    PUT(with_entry, k, IN(rows, h));
    step[k] = drafted
  }
}

/* A reply names the runs that its home knows, which voids the receipt of a disk that is gone. */
inline ship(k, h) {
  d_step {
    (step[k] == drafted || step[k] == shipping) && COUNT(receipts[k]) < MAJORITY && !IN(behind, h);
    printf("home %d takes file %d\n", h, proposal[k]);
    made = made | proposal[k];
    WHEN(RECEIPT_BEFORE_SYNC, unsynced[h] = unsynced[h] | (proposal[k] & ~files[h]));
    files[h] = files[h] | proposal[k];
    WHEN(IN(merged, h) && !RECEIPTS_NAME_NO_RUNS, receipts[k] = receipts[k] & ~behind);
    ADD(receipts[k], h)
  }
}

/* No ballot will name that draft, so its copies are of no more interest. */
inline give_up_draft(k) {
  for (i : 0 .. N - 1) { DROP(files[i], k); DROP(unsynced[i], k) }
  DROP(made, k); DROP(wanted, k); DROP(with_entry, k);
  receipts[k] = 0
}

inline compare(k, h) {
  d_step {
    step[k] == comparing && !(behind & BUT(h));
    i = (COMPARE_WITH_ONE_HOME -> BIT((h + 1) % N) : BUT(h));
    WHEN((rows & i) && !HAS_ENTRY(proposal[k]) && !DRAFT_IS_FINAL, give_up_draft(k); ADD(with_entry, k));
    printf("closer %d has compared, and its file has the entry: %d\n", k, IN(with_entry, k));
    step[k] = shipping
  }
}

inline end_closer(k) { step[k] = ended; proposal[k] = 0; receipts[k] = 0 }

inline ballot(k) {
  d_step {
    step[k] != idle && step[k] != comparing && step[k] != ended &&
    (step[k] != shipping || COUNT(receipts[k]) >= MAJORITY - FEWER_HOLD_THE_FILE);
    printf("closer %d goes on from %e\n", k, step[k]);
    if
    :: step[k] == drafted -> ADD(fenced, k); step[k] = prepared
    :: step[k] == prepared && k == 0 && IN(fenced, 1) -> give_up_draft(k); end_closer(k)
    :: step[k] == prepared && k == 1 && accepted[0] && !OWN_HASH_ANYWAY ->
      give_up_draft(k); proposal[k] = accepted[0]; step[k] = adopting
    :: step[k] == shipping || step[k] == adopting ->
      accepted[k] = proposal[k]; receipts[k] = 0; step[k] = checking
    :: step[k] == checking && k == 0 && IN(fenced, 1) && !OUTBID_DECIDES -> end_closer(k)
    :: step[k] == deciding -> assert(!decided || decided == proposal[k]); decided = proposal[k]; end_closer(k)
    :: else -> step[k] = (step[k] == prepared -> comparing : deciding)
    fi;
    check_file_is_held()
  }
}

inline drop_row(unused, h) {
  d_step {
    i = (DROP_WHEN_ACCEPTED -> NAMED : decided) & files[h];
    WHEN(i && (HAS_ENTRY(i) || DROP_THE_WHOLE_DAY), DROP(rows, h));
    skip
  }
}

inline discard_drafts(unused, h) {
  d_step {
    decided || (DISCARD_WHEN_OUTBID && IN(fenced, 1));
    printf("home %d discards drafts\n", h);
    files[h] = files[h] & (decided -> decided : FILE(1));
    check_file_is_held()
  }
}

inline cut_power() {
  d_step {
    printf("the power is cut\n");
    for (i : 0 .. N - 1) { files[i] = files[i] & ~unsynced[i]; unsynced[i] = 0 }
    check_file_is_held()
  }
}

/* `kept` has a bit for the row and one for the files. A file that is damaged is a missing one. */
inline lose(kept, h) {
  d_step {
    LOSSES && !(lost & ~BIT(h));
    printf("home %d loses its disk, and comes back with %d\n", h, kept);
    lost = BIT(h); behind = BIT(h); merged = 0; wanted = 0;
    PUT(rows, h, written && IN(kept, 0));
    files[h] = (IN(kept, 1) -> made : 0);
    check_file_is_held()
  }
}

/* It votes once it has the rows, and the names of the files. */
inline pull(from, h) {
  d_step {
    IN(behind, h) && from != h && !IN(merged, from);
    printf("home %d pulls from %d\n", h, from);
    WHEN(IN(rows, from), ADD(rows, h));
    wanted = wanted | (files[from] & (ONLY_NAMED_FILES_ARE_FETCHED -> NAMED : 255));
    ADD(merged, from);
    if
    :: merged == BUT(h) ->
      for (i : 0 .. 1) { WHEN(COUNT(receipts[i]) < MAJORITY && !RECEIPTS_NAME_NO_RUNS, DROP(receipts[i], h)) }
      behind = 0; merged = 0
    :: else
    fi
  }
}

inline fetch(from, h) {
  d_step {
    IN(lost & ~behind, h);
    printf("home %d fetches files from %d\n", h, from);
    files[h] = files[h] | (files[from] & wanted);
    WHEN(decided, wanted = wanted & decided);
    WHEN(!(wanted & ~files[h]) || WHOLE_WITHOUT_FILES, lost = 0; wanted = 0)
  }
}

/* A bill reads the ballots before and after the rows. Only one that finds no fence afterwards shows anything. */
inline read_open_day(unused, h) {
  d_step {
    (!fenced || BALLOTS_ARE_READ_ONCE) && !(behind & BUT(h));
    printf("a bill reads the open day without home %d\n", h);
    WHEN(rows & BUT(h), rows = rows | BUT(h); shown = true);
    assert((rows & BUT(h)) || !acknowledged)
  }
}

/* One home gives the file. What the file lacks is an adjustment of a later day. */
inline read_closed_day(from, h) {
  d_step {
    decided && !(behind & BUT(h)) && ((files[from] & decided) || MISSING_IS_EMPTY);
    printf("a bill reads the file of home %d, and rows without home %d\n", from, h);
    i = HAS_ENTRY(files[from] & decided);
    assert(i || !shown);
    assert(i || (rows & BUT(h)) || !acknowledged)
  }
}

active proctype shard() {
  do
  :: ballot(0) :: ballot(1) :: cut_power()
  EACH(draft, 0) EACH(ship, 0) EACH(compare, 0)
  EACH(draft, 1) EACH(ship, 1) EACH(compare, 1)
  EACH(save, 0) EACH(drop_row, 0) EACH(discard_drafts, 0)
  EACH(lose, 0) EACH(lose, 1) EACH(lose, 2) EACH(lose, 3)
  EACH(pull, 0) EACH(pull, 1) EACH(pull, 2)
  EACH(fetch, 0) EACH(fetch, 1) EACH(fetch, 2)
  EACH(read_open_day, 0)
  EACH(read_closed_day, 0) EACH(read_closed_day, 1) EACH(read_closed_day, 2)
  od
}
