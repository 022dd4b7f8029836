/** Running a cluster's processes on this machine, and preparing them for other hosts. */
package io.tidemark.cli.cluster;
