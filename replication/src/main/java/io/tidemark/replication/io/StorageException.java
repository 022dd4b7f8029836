package io.tidemark.replication.io;

import java.io.IOException;

/**
 * The disk is full, failed or returned damaged data. The replica must stop and show the message to the operator: after a
 * failed sync the kernel may have dropped the dirty pages, so a retry could report success for lost data.
 */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(Disk disk, IOException cause) {
        super(
                "storage failure in " + disk + ": " + cause + ". Free space or replace the disk if necessary, then"
                        + " restart the replica: it restores missing data from its peers.",
                cause);
    }
}
