# B263: the installation commands named the archive of 0.3.0

**Found by** a tester, a model, by hand. `tar` failed with `No such file or directory`, and the client's manual named the previous artifact too.

**Cause.** The version was raised in the build only.

**Fix.** Both pages name 0.4.0. `DocumentationTest.artifactsHaveTheCurrentVersion` failed before, and will at the next release.
