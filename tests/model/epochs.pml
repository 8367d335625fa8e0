/* Rules 5 to 8 of journal/ledger-epochs.md: one row, through CHANGES changes that may overlap.
 *
 * Mover m brings the shard into epoch m. Each epoch has homes of its own, so any number of sites may differ.
 * A lost disk is one step here, with what homes.pml shows of it: the home catches up from a majority of the
 * others, and its earlier replies are void. With DEATHS, homes die for good instead, and the changes must end. */
#include "quorum.pml"
#define EPOCHS (CHANGES + 1)

byte has[EPOCHS], sealed[EPOCHS], open[EPOCHS], votes[EPOCHS], dead[EPOCHS];
byte decided = 1, succeeded;   /* sets of epochs */
byte source[EPOCHS], asked[EPOCHS], written[EPOCHS];
byte saw_row, saw_open, copying, finished;  /* sets of movers */
byte written_in;               /* the epoch that the row is written to */
bool promised;
hidden byte k, others, pass, at;

#define ANSWERS(e, h) (IN(decided, e) && !IN(dead[e], h))
#define SERVING(e) (ALL & ~dead[e] & ~(SEALED_HOMES_ANSWER -> 0 : sealed[e]))
#define SURE(e, homes) (COUNT(homes) >= MAJORITY && (((homes) & open[e]) || READS_NEED_NO_OPENING))

inline check() {
  others = 0;
  for (k : 0 .. CHANGES) {
    assert(!(promised && IN(decided, k) && SURE(k, SERVING(k) & ~has[k])));
    others = others | (has[k] & ~dead[k])
  }
  assert(!promised || others)
}

inline vote(e, h) {
  d_step {
    !promised && (e == written_in || DEATHS) &&
      ANSWERS(e, h) && (!IN(sealed[e], h) || SEALED_HOMES_VOTE) && !IN(votes[e], h);
    printf("home %d votes in epoch %d\n", h, e);
    ADD(has[e], h); ADD(votes[e], h)
  }
}

inline acknowledge(e) {
  d_step {
    COUNT(votes[e]) >= MAJORITY && ((votes[e] & open[e]) || VOTES_NEED_NO_OPENING);
    for (k : 0 .. CHANGES) { votes[k] = 0 }
    promised = true
  }
}

inline decide(m, e) {
  d_step {
    decided == BIT(m) - 1 && e < m && (!IN(succeeded, e) || TWO_SUCCESSORS);
    printf("epoch %d follows %d\n", m, e);
    ADD(decided, m); ADD(succeeded, e); source[m] = e
  }
}

inline seal_and_read(m, h) {
  d_step {
    IN(decided & ~copying, m) && ANSWERS(source[m], h) &&
      (!IN(asked[m], h) || (IN(open[source[m]], h) && !IN(saw_open, m)));
    printf("mover %d seals and reads home %d\n", m, h);
    ADD(sealed[source[m]], h); ADD(asked[m], h);
    WHEN(IN(has[source[m]], h), ADD(saw_row, m));
    WHEN(IN(open[source[m]], h) || MOVES_NEED_NO_OPENING, ADD(saw_open, m));
    WHEN(COUNT(asked[m]) >= (SEAL_EVERY_HOME -> N : MAJORITY - FEWER_SEALED) && IN(saw_open, m),
         ADD(copying, m); asked[m] = 0)
  }
}

inline copy_and_open(m, h) {
  d_step {
    IN(copying & ~finished, m) && ANSWERS(m, h) && !IN(written[m], h) &&
      !(SEALED_HOMES_TAKE_NO_COPY && IN(sealed[m], h));
    if
    :: OPENING_COMES_FIRST && !IN(open[m], h)
    :: else -> WHEN(IN(saw_row, m), ADD(has[m], h)); ADD(written[m], h)
    fi;
    printf("mover %d opens home %d\n", m, h);
    ADD(open[m], h);
    WHEN(COUNT(written[m]) >= MAJORITY - RETIRE_EARLY, ADD(finished, m); written[m] = 0; DROP(saw_row, m))
  }
}

inline retire(m) {
  d_step {
    IN(finished, m) && dead[source[m]] != ALL;
    k = source[m];
    printf("epoch %d is retired\n", k);
    dead[k] = ALL; has[k] = 0; sealed[k] = 0; open[k] = 0; votes[k] = 0
  }
}

/* Another takes its place, and begins again. */
inline lose_mover(m) {
  d_step {
    !DEATHS && IN(decided & ~finished, m);
    asked[m] = 0; written[m] = 0; DROP(saw_row, m); DROP(saw_open, m); DROP(copying, m)
  }
}

inline refill(e, h, left_out) {
  d_step {
    !DEATHS && left_out < N && ANSWERS(e, h) && COUNT(ALL & ~BIT(h) & ~BIT(left_out)) == MAJORITY;
    printf("home %d of epoch %d loses its disk, and catches up\n", h, e);
    others = ALL & ~BIT(h) & ~BIT(left_out);
    PUT(has[e], h, has[e] & others);
    PUT(open[e], h, open[e] & others);
    PUT(sealed[e], h, (sealed[e] & others) && !SEALS_ARE_NOT_COPIED);
    DROP(votes[e], h); DROP(written[e], h);
    for (k : 1 .. CHANGES) { WHEN(source[k] == e, DROP(asked[k], h)) }
    skip
  }
}
#define lose_disk(e, h) refill(e, h, 0) :: refill(e, h, 1) :: refill(e, h, 2) :: refill(e, h, 3) :: refill(e, h, 4)

inline die(e, h) { d_step { DEATHS && COUNT(dead[e]) < COVER && ANSWERS(e, h); ADD(dead[e], h) } }

/* An epoch's homes are alike, so they are sorted after each step. That renumbers them in a counterexample. */
#define ASKED(m, e) (source[m] == e -> asked[m] : 0)
#define RANK(e, h) (IN(has[e], h) + 2 * IN(sealed[e], h) + 4 * IN(open[e], h) + 8 * IN(votes[e], h) + \
  16 * IN(dead[e], h) + 32 * IN(written[e], h) + 64 * IN(ASKED(1, e), h) + 128 * IN(ASKED(CHANGES, e), h))
#define SWAP(set) set = set ^ ((IN(set, at) ^ IN(set, at + 1)) * (3 << at))
inline sort_homes() {
  for (k : 0 .. CHANGES) {
    for (pass : 2 .. N) {
      for (at : 0 .. N - pass) {
        if
        :: RANK(k, at) < RANK(k, at + 1) ->
          SWAP(has[k]); SWAP(sealed[k]); SWAP(open[k]); SWAP(votes[k]); SWAP(dead[k]); SWAP(written[k]);
          for (others : 1 .. CHANGES) { WHEN(source[others] == k, SWAP(asked[others])) }
        :: else
        fi
      }
    }
  }
}

#define EPOCH(e) EACH(vote, e) EACH(lose_disk, e) EACH(die, e) :: acknowledge(e)
#define MOVER(m) EACH3(decide, m) EACH(seal_and_read, m) EACH(copy_and_open, m) :: retire(m) :: lose_mover(m)

active proctype shard() {
  open[0] = ALL;
  select(written_in : 0 .. CHANGES);
  do
  :: atomic {
      if
      EPOCH(0) EPOCH(1) MOVER(1)
#if CHANGES > 1
      EPOCH(2) MOVER(2)
#endif
      fi;
      d_step { sort_homes(); check() }
    }
  :: timeout -> break
  od;
  assert(promised && SURE(CHANGES, SERVING(CHANGES)))
}
