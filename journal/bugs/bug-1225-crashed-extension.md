# Chromium does not start a crashed extension again (open)

Found by the extension's own test, which kills its process. It is the known issue `crashed-extension`.

**Cause.** All of an extension's code runs in that one process, and Chromium unloads the extension when it dies.
In Chromium's source, `BackgroundContentsService::HandleExtensionCrashed` restarts only a built-in extension, or one that a policy has installed. For any other it shows a notice, which the owner can press.

**What was tried.** An alarm each minute [made no difference](../extension.md). A second extension or a native program could watch the first, but each is another thing to install, with more rights than ours has.
Installing by policy should work. It was not tried, since a policy holds for every browser on a machine.

**Test.** The crash in `extension_linux_test.go` is marked for Chromium.
