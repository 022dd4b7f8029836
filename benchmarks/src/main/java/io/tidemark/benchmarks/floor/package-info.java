/**
 * The floor: a fixed leader and two followers that sync and answer, with no elections, recovery or risk logic. It
 * measures what the disk and the network alone cost.
 */
package io.tidemark.benchmarks.floor;
