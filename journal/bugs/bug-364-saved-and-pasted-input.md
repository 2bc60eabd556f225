# Files and invitations were not read as people save and paste them

| How it showed | Fix | Test |
| --- | --- | --- |
| A byte-order mark joined a passphrase or a post, and made a true round "NOT verify" | `textfile` decodes these files, and the federation's, in one library call. That covers PowerShell's UTF-16 too | `TestVerifyReadsFilesAsWindowsSavesThem` |
| Blanks at the end of a passphrase's file became part of it | They are trimmed. If that fails, the file's own bytes are tried, so a folder that was locked with them still opens | `TestWhatAnEditorAddsIsNoPartOfAPassphrase` |
| `join` refused an invitation in quotes, or before a full stop | All but letters and digits is ignored, and so is case. The checksum decides | `TestInvitations` |
| `verify` refused the API's `.tlog-proof` | It checks the leaf, and says that the proof holds no texts | `TestVerifyTakesATlogProof` |
| `verify` said "does NOT verify" of a true round, given an old federation file | See below | `TestAnOldFederationFileIsNotTakenForAForgery` |
| A printed command failed if the folder's name had a space | `shell.Quote`, in all five commands that print one | `source.txtar` |

The first plan for the old file was to say "your file is old". That would vouch for forgeries. A leaf has a hash of its era, so offline a round of a later era looks exactly like an altered
round under a true checkpoint. `verify` now names both causes, and the step that tells them apart. It still fails. The cost is that a forgery in the present era gets these words too.

Rounds, proofs, federation files, passphrases, invitations and posts were each saved again in many ways. A round whose text or times were rewritten is still refused, as it must be.
