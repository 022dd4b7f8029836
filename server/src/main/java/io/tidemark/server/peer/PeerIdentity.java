package io.tidemark.server.peer;

import io.tidemark.server.config.address.Incarnations;
import javax.crypto.SecretKey;

/**
 * What a node proves to its peers and requires of them.
 *
 * @param openingDigest covers everything besides the log that determines a state machine's behaviour
 */
public record PeerIdentity(int node, Incarnations incarnations, long clusterId, long openingDigest, SecretKey secret) {}
