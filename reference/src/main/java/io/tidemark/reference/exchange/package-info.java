/** An exchange's opening state: its reference data and positions. */
package io.tidemark.reference.exchange;
