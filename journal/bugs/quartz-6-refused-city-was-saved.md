# `site set` wrote a city that every relay refuses

**Found by** a model that tested from outside. It is quartz-6.

**How it showed.** It put three of five sites into one domain, and exited 0.

**Cause.** Domains were checked only if the number of sites had changed.

**Fix.** They are checked whenever a site differs. The folder also reads each city file back before it keeps it, so a command can no longer spoil that file, as in quartz-1.

**Test.** `Lists.SitesThatRelaysWouldRefuseAreNotSaved`.

**Cost.** Each command parses the city file once more.
