# Guards that were lowered for one draft stayed off for the next

Found by a model that wrote none of the code, while it tried to break the fix of a choice that was reset.

**How it showed.** A source lowered both guards for a trial, went back, erased it, and wrote another text. That went at once, in a crowd of three.

**Cause.** That fix restored the guards only once a post had been taken.

**Fix.** They are also restored whenever the draft is empty. A text that is typed over counts as the same draft, and its preview shows the guards.

**Cost.** None.

**Test.** `TestALoweredGuardEndsWithItsDraft`.
