# Retiring a site scattered its cars

**Found by** a model that tested from outside. It is changes-17.

**How it showed.** Cars without positions moved to three distant sites, and had no repair path.

**Cause.** Each drew a site from its own number.

**Fix.** They take the site that is nearest to the one that left, or else its first neighbour.

**Test.** `SiteChoices.TheCarsOfARetiredSiteStayTogetherBesideIt`.

**Cost.** None.
