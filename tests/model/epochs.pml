/* Rules 5 to 8 of journal/ledger-epochs.md: one row, and two movers that would give its shard different homes.
 *
 * Epoch 0 is the old one. Epochs 1 and 2 are the proposals, each with homes of its own. The one that is decided starts as
 * epoch 0 did, with all that was acknowledged on a majority, so one change stands for any number.
 * An old home's lost disk is one step, with what homes.pml shows of it: the home catches up from a majority of the others,
 * and its earlier votes are void. With DEATHS, homes die for good instead, and the change must end. */
#include "quorum.pml"
#define EPOCHS (MOVERS + 1)

byte has[EPOCHS], up[EPOCHS], votes[EPOCHS], dead[EPOCHS];  /* `up` homes have caught up */
byte filled[EPOCHS], reported[EPOCHS], lost[EPOCHS];        /* a report outlives the disk that was filled */
byte sealed, seal_votes, decided = 1;
bool seal_is_safe, promised, saw_row;
byte asked;                                                 /* by the new home that is being filled */
byte written_in;
hidden byte k, others, pass, at;

#define SERVING(e) (up[e] & ~dead[e] & ~(e == 0 && !SEALED_HOMES_ANSWER -> sealed : 0))

inline check() {
  for (k : 0 .. MOVERS) { assert(!(promised && COUNT(SERVING(k) & ~has[k]) >= MAJORITY)) }
  skip
}

inline vote(e, h) {
  d_step {
    !promised && (e == written_in || DEATHS) && IN(up[e] & ~dead[e] & ~votes[e], h) &&
      (e > 0 || !IN(sealed, h) || SEALED_HOMES_VOTE);
    printf("home %d votes in epoch %d\n", h, e);
    ADD(has[e], h); ADD(votes[e], h);
    WHEN(COUNT(votes[e]) >= MAJORITY, votes[e] = 0; promised = true)
  }
}

inline seal(e, h) {
  d_step {
    !IN(dead[0] | (seal_is_safe -> sealed : seal_votes), h);
    printf("old home %d is sealed\n", h);
    ADD(sealed, h); ADD(seal_votes, h);
    seal_is_safe = seal_is_safe || COUNT(seal_votes) >= (SEAL_EVERY_HOME -> N : MAJORITY);
    WHEN(seal_is_safe, seal_votes = 0)
  }
}

inline read(e, h) {
  d_step {
    (seal_is_safe || FILL_WHILE_SEALING) && !IN(dead[0] | asked, h) && (IN(sealed, h) || UNSEALED_HOMES_FILL);
    printf("old home %d is read\n", h);
    ADD(asked, h); saw_row = saw_row || IN(has[0], h)
  }
}

/* A home that has not heard of the decision may be filled after it. */
inline fill(e, h) {
  d_step {
    COUNT(asked) >= MAJORITY - FEWER_ARE_READ && !IN(filled[e] | up[e] | dead[e], h);
    printf("home %d of proposal %d is filled\n", h, e);
    WHEN(saw_row, ADD(has[e], h)); ADD(filled[e], h); asked = 0; saw_row = false;
    WHEN(!IN(decided, e), ADD(reported[e], h); DROP(lost[e], h));
    WHEN(IN(decided, e) && ANY_FILLED_HOME_VOTES, ADD(up[e], h))
  }
}

inline decide(e) {
  d_step {
    !IN(decided, e) && (decided == 1 || TWO_SUCCESSORS) && COUNT(reported[e]) >= MAJORITY - FEWER_ARE_FILLED &&
      !(SEAL_NAMES_THE_HOMES && e > 1);
    printf("proposal %d is decided\n", e);
    ADD(decided, e); up[e] = filled[e]; reported[e] = 0
  }
}

inline refill(h, left_out) {
  d_step {
    !DEATHS && left_out < N && COUNT(ALL & ~BIT(h) & ~BIT(left_out)) == MAJORITY;
    printf("old home %d loses its disk, and catches up\n", h);
    others = ALL & ~BIT(h) & ~BIT(left_out);
    PUT(has[0], h, has[0] & others);
    PUT(sealed, h, (sealed & others) && !SEALS_ARE_NOT_COPIED);
    DROP(votes[0], h); DROP(seal_votes, h)
  }
}
#define lose_old_disk(e, h) refill(h, 0) :: refill(h, 1) :: refill(h, 2) :: refill(h, 3) :: refill(h, 4)

inline lose_disk(e, h) {
  d_step {
    !DEATHS && IN(filled[e] | up[e], h) && COUNT(lost[e] | BIT(h)) <= COVER;
    printf("home %d of proposal %d loses its disk\n", h, e);
    ADD(lost[e], h); DROP(has[e], h); DROP(filled[e], h); DROP(up[e], h); DROP(votes[e], h)
  }
}

/* From a majority that has caught up, or else from all the others. */
inline catch_up(e, h) {
  d_step {
    IN(decided, e) && !IN(up[e] | dead[e], h) && (COUNT(up[e]) >= MAJORITY || !dead[e]);
    WHEN(has[e] & (COUNT(up[e]) >= MAJORITY -> up[e] : ALL), ADD(has[e], h));
    ADD(up[e], h); DROP(lost[e], h); DROP(filled[e], h)
  }
}

inline die(e, h) {
  d_step {
    DEATHS && !IN(dead[e], h) && (e == 0 -> COUNT(dead[0]) < COVER : !IN(filled[e] | up[e], h));
    ADD(dead[e], h)
  }
}

/* An epoch's homes are alike, so they are sorted after each step. That renumbers them in a counterexample. */
#define RANK(e, h) (IN(has[e], h) + 2 * IN(up[e], h) + 4 * IN(votes[e], h) + 8 * IN(dead[e], h) + 16 * (e == 0 -> \
  IN(sealed, h) + 2 * IN(seal_votes, h) + 4 * IN(asked, h) : IN(filled[e], h) + 2 * IN(reported[e], h) + 4 * IN(lost[e], h)))
#define SWAP(set) set = set ^ ((IN(set, at) ^ IN(set, at + 1)) * (3 << at))
inline sort_homes() {
  for (k : 0 .. MOVERS) {
    for (pass : 2 .. N) {
      for (at : 0 .. N - pass) {
        if
        :: RANK(k, at) < RANK(k, at + 1) ->
          SWAP(has[k]); SWAP(up[k]); SWAP(votes[k]); SWAP(dead[k]); SWAP(filled[k]); SWAP(reported[k]); SWAP(lost[k]);
          WHEN(k == 0, SWAP(sealed); SWAP(seal_votes); SWAP(asked))
        :: else
        fi
      }
    }
  }
}

#define PROPOSAL(e) EACH(vote, e) EACH(fill, e) EACH(catch_up, e) :: decide(e)

active proctype shard() {
  up[0] = ALL;
  select(written_in : 0 .. 1);
  do
  :: atomic {
      if
      EACH(vote, 0) EACH(seal, 0) EACH(read, 0) EACH(lose_old_disk, 0) EACH(die, 0)
      PROPOSAL(1) EACH(lose_disk, 1) EACH(die, 1)
#if MOVERS > 1
      PROPOSAL(2)
#endif
      fi;
      d_step { sort_homes(); check() }
    }
  :: timeout -> break
  od;
  assert(promised && (COUNT(SERVING(1)) >= MAJORITY || COUNT(SERVING(MOVERS)) >= MAJORITY))
}
