package io.tidemark.audit.archive;

/**
 * What the archives of one or more shards hold.
 *
 * @param firstTradingDay the first day that all of them retain
 * @param completeFromUs the wall time from which all of them are complete
 * @param statementCount the statements that were reconciled with the fills and transfers
 */
public record ArchiveCoverage(
        int firstTradingDay,
        int lastTradingDay,
        long completeFromUs,
        long fillCount,
        long transferCount,
        long statementCount) {
    public ArchiveCoverage mergeWith(ArchiveCoverage other) {
        return new ArchiveCoverage(
                Math.max(firstTradingDay, other.firstTradingDay),
                Math.max(lastTradingDay, other.lastTradingDay),
                Math.max(completeFromUs, other.completeFromUs),
                fillCount + other.fillCount,
                transferCount + other.transferCount,
                statementCount + other.statementCount);
    }
}
