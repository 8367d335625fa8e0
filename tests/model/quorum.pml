/* What the models share. Sets of homes or runs are masks, and N is a shard's count of homes. */
#define MAJORITY (N / 2 + 1)
#define COVER (N - MAJORITY)
#define ALL ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define IN(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (IN(s, 0) + IN(s, 1) + IN(s, 2) + IN(s, 3) + IN(s, 4))
#define ADD(set, i) set = set | BIT(i)
#define DROP(set, i) set = set & ~BIT(i)
#define PUT(set, i, member) set = (set & ~BIT(i)) | (((member) != 0) << (i))

/* Options of a loop: that step, for each home. */
#define EACH3(step, x) :: step(x, 0) :: step(x, 1) :: step(x, 2)
#if N == 3
#define EACH(step, x) EACH3(step, x)
#else
#define EACH(step, x) EACH3(step, x) :: step(x, 3) :: step(x, 4)
#endif
#define WHEN(condition, action) if :: (condition) -> action :: else fi
