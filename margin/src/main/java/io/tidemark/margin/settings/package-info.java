/** The replicated state that operators change at run time, and the orders that a kill switch or a mass cancel selects. */
package io.tidemark.margin.settings;
