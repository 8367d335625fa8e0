/* Rules 9 to 12 of journal/day-files-first-design.md, which are not built yet: erasing one car's detail of one closed day.
 *
 * The day's file has the old entry. The late one comes at any time. An order
 * first seals the car's day, and takes effect when a later day is closed, which by days.pml is one step. Each home
 * hears of either, and deletes its rows and its detail, in its own time. Disks are lost within the cover, and old
 * backups are restored. Nothing acknowledged may vanish or be billed twice, and nothing erased may show again. */
#include "quorum.pml"
#if N != 3
#error A home catches up from all the others here, which is the rule only for three.
#endif

bool ordered, erased;
byte sealed, told;            /* the homes that know of each */
byte detail = ALL, old_rows;  /* the homes that have what is to be erased */
byte late_rows, votes;
byte kept;                    /* those that have the late entry as one that nothing can be compared with */
byte clean;                   /* those that have told the operator that they hold none of it */
byte lost;
bool written, acknowledged, adjusted, shown;
hidden byte i, asked, hiding, showing;

/* With three homes, these are all the majorities. */
inline choose_majority(first) {
  asked = 0;
  for (i : 0 .. MAJORITY - 1) { ADD(asked, (first + i) % N) }
}

inline note_receipts() {
  acknowledged = acknowledged || COUNT(votes) >= MAJORITY || COUNT(kept & ~lost) >= MAJORITY ||
                 (RECEIPTS_ARE_MIXED && COUNT(votes | (kept & ~lost)) >= MAJORITY);
  WHEN(acknowledged, votes = 0)
}

/* A home that is sealed refuses it, and its relay then sends it again, to be kept. */
inline save(keeping, h) {
  d_step {
    !IN(lost, h) && (keeping -> ordered : !IN(sealed, h) || SEALED_HOMES_VOTE);
    printf("home %d saves the late entry, to be kept: %d\n", h, keeping);
    if
    :: keeping -> ADD(kept, h)
    :: else -> written = true; ADD(late_rows, h); ADD(votes, h)
    fi;
    note_receipts()
  }
}

inline hear(unused, h) {
  d_step {
    ordered && !IN(lost, h);
    printf("home %d hears of the order, in effect: %d\n", h, erased);
    ADD(sealed, h);
    PUT(told, h, erased)
  }
}

inline close_later_day(unused, first) {
  d_step {
    choose_majority(first);
    if
    :: !erased && !(asked & lost) ->
      printf("a later day is closed from homes %d\n", asked);
      adjusted = adjusted || (late_rows & asked);
      erased = ordered && (!(asked & ~sealed) || CLOSE_READS_UNSEALED_HOMES)
    :: else
    fi
  }
}

/* The rows go in one step and the detail in another, with any fault between them. */
inline erase(rows, h) {
  d_step {
    IN((ERASE_WHEN_SEALED -> sealed : told), h);
    printf("home %d erases, rows: %d\n", h, rows);
    if
    :: rows -> DROP(old_rows, h); DROP(late_rows, h); WHEN(KEPT_IS_ERASED, DROP(kept, h))
    :: else -> DROP(detail, h)
    fi;
    PUT(clean, h, !IN(old_rows | detail, h))
  }
}

/* From a backup of before the order, or from a home that has not heard of it. */
inline take_old_copy(unused, h) {
  d_step {
    !IN(told, h) || COPIES_IGNORE_ORDERS;
    printf("home %d takes an old copy\n", h);
    ADD(detail, h); ADD(old_rows, h);
    assert(!IN(clean, h))
  }
}

inline lose(put_back, h) {
  d_step {
    COUNT(lost | BIT(h)) <= COVER;
    printf("home %d loses its disk, which is put back: %d\n", h, put_back);
    ADD(lost, h);
    DROP(sealed, h); DROP(told, h); DROP(kept, h); DROP(clean, h); DROP(votes, h);
    PUT(detail, h, put_back); PUT(old_rows, h, put_back); PUT(late_rows, h, put_back && written)
  }
}

inline catch_up(unused, h) {
  d_step {
    IN(lost, h);
    printf("home %d catches up\n", h);
    PUT(sealed, h, sealed && !ORDERS_ARE_NOT_COPIED);
    PUT(told, h, told && !ORDERS_ARE_NOT_COPIED);
    PUT(kept, h, kept);
    WHEN(!IN(told, h), PUT(late_rows, h, late_rows); PUT(detail, h, detail));
    DROP(lost, h)
  }
}

/* A bill reads the ballots, and so knows whether the order is in effect. */
inline bill(unused, first) {
  d_step {
    choose_majority(first);
    if
    :: !(asked & lost) ->
      printf("a bill asks homes %d\n", asked);
      i = adjusted || (!erased && (late_rows & asked));
      assert(i || !shown);
      assert(i || (kept & asked) || !acknowledged);
      WHEN(i && !adjusted, late_rows = late_rows | asked);
      shown = i;
      assert(i + (KEPT_IS_BILLED && (kept & asked)) <= 1);
      assert(erased || detail);  /* until then, late entries are compared with it */
      hiding = (ONE_HOME_IS_BELIEVED -> IN(told, first) : erased);
      showing = (hiding -> OLD_ROWS_ARE_LISTED && (old_rows & asked) : IN(detail, first));
      assert(!(erased && showing))
    :: else
    fi
  }
}

active proctype shard() {
  do
  :: d_step { !ordered; ordered = true; erased = ERASE_AT_ONCE }
  EACH(save, 0) EACH(save, 1) EACH(hear, 0) EACH(close_later_day, 0) EACH(erase, 0) EACH(erase, 1)
  EACH(take_old_copy, 0) EACH(lose, 0) EACH(lose, 1) EACH(catch_up, 0) EACH(bill, 0)
  od
}
