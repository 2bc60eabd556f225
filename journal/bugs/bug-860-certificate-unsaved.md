# A certificate that could not be saved was never saved

Found by a model that wrote none of the code.

**How it showed.** One write failed. The log promised another try in two minutes, and none came for 60 days.

**Cause.** The certificate was in use, so nothing was due.

**Fix.** An unsaved certificate is due for saving, and no new one is ordered for that.

**Cost.** None.

**Test.** `TestACertificateThatCouldNotBeSavedIsSavedLater`.
