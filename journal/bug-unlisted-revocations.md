# An older folder brought back keys that an early version had revoked

**Found by** a reading of the changelog against the promises.

**How it showed.** 253d071 and af57824 revoked a key by replacing it. After an upgrade, a folder from before that revocation had the key accepted again.

**Cause.** Nodes refused only the keys in a list, and those versions kept none.

**Fix.** Their folders name no deployment, so each is older than any that does. A node of an upgraded deployment remembers the keys that named folders have given it,
and takes any other key of an unnamed folder for revoked.

**Cost.** One small file for each node of such a deployment. It protects a node once that has had a folder from `deploy` or `keys` of a later version.

**Test.** `TestAnOlderFolderBringsBackNoKeyThatWasRevokedWithoutAList`.
