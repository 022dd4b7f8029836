# B132: a file edit revokes a member's new token

Found by a tester, a model. With B44's fix, a gateway that read a new hash from the file before it had the command took that hash for a replaced one, and revoked it everywhere.
Now only shard 0 draws that conclusion: it applies each command first, and refuses a hash that it already knows. `TokenChangeTest.newTokenStaysValidIfAGatewayReadsItFromTheFileFirst` shows it.
