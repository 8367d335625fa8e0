# Followers tripled the cap on resends

**Found by** a model that tested from outside. It is paths-7.

**How it showed.** With `resend_airtime_percent = 5`, resends were over 14% of the video.

**Cause.** The sender and each receiver earned the whole share, and counted only their own resends.

**Fix.** Each car also counts the genuine resends that it hears. Two helpers may not hear each other, so a viewer asks none while the share is overspent by its own count.
A fixed split would need no overhearing, but would leave most of the share idle while one car helps. It was not tried.

**Test.** `PassingOn.SharesOneCapOnAirtimeWithTheSender`, which had 14.7% before.

**Cost.** Fewer resends under a low cap. A resend that a car does not hear is not counted by it, and followers of 0.6.0 still take a share each.
