# "All is well" looked at only 100 gaps

Found by reading. [Bug 242](bug-242-replacing-lost-a-text.md) made `status` hold an operator up while a text is missing, since the old disk may have its last copy.
But it looked only at the newest 100 gaps. A server that withheld 100 newer posts said "All is well" while it lacked an older text.

A longer list would only move the limit. The status now has the oldest round that the archive wants, from all of its gaps, and the advice goes by that. It costs nothing.

The test is a case of `TestAdvice`, with 100 withheld posts before the missing one.
