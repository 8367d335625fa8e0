/* Rules 1 to 4 of journal/ledger-epochs.md: one row, on the homes of one epoch.
 *
 * Runs 0 to N - 1 are the first of each site, and each of STARTS restarts makes another. A run that lost its
 * disk begins empty, and the one before it goes on for ever as its twin, which stands for late messages too.
 * No run knows whether its disk was lost. Once the row is promised, no read may miss it. */
#include "quorum.pml"
#define RUNS (N + STARTS)

byte runs = N, sites_used, site[RUNS];
byte alive = ALL, caught_up = ALL, has;
byte marked;                   /* have it only by a write after the read's cut, and do not give it */
byte lost;                     /* sites that count against the cover */
byte known[RUNS];              /* the later runs that each has on its disk */
byte merged[RUNS], vouched[RUNS];
byte replied, named;           /* in the write, and once that has promised the row, in a read */
bool promised;
hidden byte i, j, sites, standing;

/* The sites of those runs that no run in `news` has replaced. */
inline sites_of(set, news) {
  sites = 0;
  for (i : 0 .. runs - 1) {
    standing = IN(set, i);
    for (j : i + 1 .. runs - 1) { WHEN(IN(news, j) && site[j] == site[i], standing = 0) }
    WHEN(standing, ADD(sites, site[i]))
  }
}

/* Sites are alike, so they are taken in order. */
inline start(keeps, s) {
  d_step {
    runs < RUNS && s <= sites_used && (keeps || COUNT(lost | BIT(s)) <= COVER + PAST_THE_COVER);
    printf("run %d starts as site %d, keeping its disk: %d\n", runs, s, keeps);
    WHEN(s == sites_used, sites_used++);
    for (i : 0 .. runs - 1) { WHEN(site[i] == s, j = i) }
    site[runs] = s;
    known[runs] = BIT(runs) | (keeps -> known[j] : 0);
    if
    :: keeps -> PUT(has, runs, IN(has, j)); DROP(alive, j); merged[j] = 0; vouched[j] = 0; known[j] = 0
    :: else -> ADD(lost, s)
    fi;
    ADD(alive, runs);
    PUT(caught_up, runs, NO_CATCH_UP);
    runs++
  }
}

inline pull(r, from) {
  d_step {
    IN(alive & ~caught_up, r) && IN(alive, from) && site[from] != site[r];
    printf("run %d pulls from %d\n", r, from);
    WHEN(!IN(known[from], r) && !NO_STARTING_OVER && !ONLY_PULLS_BRING_NEWS, merged[from] = 0);
    WHEN(!SOURCE_FORGETS, ADD(known[from], r));
    WHEN((known[from] & ~known[r]) && !NO_STARTING_OVER, merged[r] = 0);
    known[r] = known[r] | known[from];
    WHEN(IN(has, from), ADD(has, r));
    WHEN(!PULL_KEEPS_THE_CUT, DROP(marked, r));
    ADD(merged[r], site[from]);
    WHEN(IN(caught_up, from) || ANYONE_VOUCHES, ADD(vouched[r], from));
    sites_of(BIT(from), known[r]);
    WHEN(!sites, DROP(merged[r], site[from]));
    sites_of(vouched[r], known[r]);
    if
    :: COUNT(sites) >= MAJORITY - FEWER_VOUCH || COUNT(merged[r]) >= N - 1 - FEWER_IN_A_COLD_START ->
      ADD(caught_up, r); merged[r] = 0; vouched[r] = 0;
      sites_of(BIT(r), 255);
      lost = lost & ~sites
    :: else
    fi
  }
}

/* A read that meets the row does no harm, so only the others are followed. Writing back is a write. */
inline reply(unused, r) {
  d_step {
    IN(alive & caught_up, r) && !IN(replied, r) && !(promised && IN(has & ~marked, r));
    printf("run %d replies, to a read: %d\n", r, promised);
    WHEN(!promised, ADD(has, r));
    ADD(replied, r);
    WHEN(!REPLIES_NAME_NO_RUNS, named = named | known[r]);
    sites_of(replied, named);
    if
    :: COUNT(sites) >= MAJORITY || (NO_WRITE_BACK && !promised) ->
      assert(!promised);
      promised = true; replied = 0; named = 0
    :: else
    fi
  }
}

/* The row is sent again, after the read has begun. */
inline write_after_cut(unused, r) {
  d_step {
    promised && IN(alive & ~has, r);
    printf("run %d has the row after the cut\n", r);
    ADD(has, r); ADD(marked, r)
  }
}

#define EACH_RUN(step, x) EACH(step, x) :: step(x, N) :: step(x, N + 1) :: step(x, RUNS - 1)

active proctype shard() {
  d_step { for (i : 0 .. N - 1) { site[i] = i }; skip }
end:
  do
  EACH(start, true)
  EACH(start, false)
  EACH_RUN(reply, 0)
#if N == 3 && STARTS == 2 /* five homes would take minutes */
  EACH_RUN(write_after_cut, 0)
#endif
  EACH_RUN(pull, N)
  EACH_RUN(pull, N + 1)
#if STARTS > 2
  EACH_RUN(pull, N + 2)
#endif
  od
}
