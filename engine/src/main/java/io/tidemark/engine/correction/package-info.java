/** The engine's part in the desk's liquidations, busts, entered trades and transfers. */
package io.tidemark.engine.correction;
