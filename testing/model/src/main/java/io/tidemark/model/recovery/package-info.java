/** Elections, restarts with an old disk, and the exclusion of a silent replica, in one group of three. */
package io.tidemark.model.recovery;
