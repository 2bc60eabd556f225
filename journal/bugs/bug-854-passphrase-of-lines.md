# A passphrase was accepted that could never be typed

Found by a model that wrote none of the code.

**How it showed.** A file with one word a line locked a folder. Nothing typed at the prompt opened it.

**Cause.** The file's reader kept inner line ends, and the prompt refuses them.

**Fix.** A new passphrase may have no control character but a tab, and must be valid text. A folder that has such a passphrase still opens with its file.

**Cost.** None.

**Test.** `TestANewPassphraseCanBeTyped`.
