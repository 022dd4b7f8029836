/** Cluster-wide queries and the risk desk's commands, assembled from requests to single groups. */
package io.tidemark.client.desk;
