# `disk limit` exited 0 although the owner had not heard

**Found by** independent testing of what an operator is told.

**How it showed.** With the owner cut off from the controllers, its guest went on unlimited.

**Cause.** The controller answered once the limit was stored.

**Fix.** It then sends the owner a task, which travels in orders that have the limit, and waits for the answer. Without one the command exits 3, also if the owner is down.

**Test.** `a_limit_is_confirmed_only_once_the_owner_has_heard_of_it`, and the story `reports/limit_exits_0_although_the_owner_has_not_heard.py`.

**Cost.** `disk limit` waits for the owner, and exits 3 if that does not answer.
