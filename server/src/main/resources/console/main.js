import { startAccountLimitPanel } from './account-limits.js';
import { startActivityPanels } from './activity.js';
import { apiEvents, clearToken, getJson, hasToken, storeToken } from './api.js';
import { startControlPanels } from './controls.js';
import { startCorrectionDialog } from './corrections.js';
import { startCreditPanel } from './credit.js';
import { findElement, setText } from './dom.js';
import { startLimitPanel } from './limits.js';
import { startMemberDeskPanels } from './member-desk.js';
import { startMemberPanel } from './members.js';
import { startNodePanel } from './nodes.js';
import { abbreviateList } from './numbers.js';
import { startPolling } from './polling.js';
import { lockSelectedMember, settingsVersion } from './state.js';
import { startWarningPanels } from './warnings.js';

const TRADING_DAY_INTERVAL_MS = 15_000;

async function signIn() {
  try {
    const user = await getJson('user');
    if (!['operator', 'read_only', 'risk'].includes(user.role)) throw new Error('the console requires the role operator, read_only or risk');
    showConsole(user);
  } catch (error) {
    clearToken();
    findElement('#sign-in').hidden = false;
    setText('#sign-in-error', error.message, 'critical');
  }
}

function showConsole(user) {
  // The reloaded page tries the token again, and shows the refusal in the sign-in form.
  apiEvents.addEventListener('unauthorized', () => location.reload());
  findElement('#sign-in').hidden = true;
  findElement('main').hidden = false;
  findElement('#sign-out').hidden = false;
  document.body.classList.add(user.role);
  setText('#user', `${user.name} (${user.role.replace('_', '-')}${user.member ? ` of ${user.member}` : ''})`);
  if (user.member) {
    lockSelectedMember(user.member);
    startMemberDeskPanels(user);
    startAccountLimitPanel(user.member);
  } else {
    startMemberPanel();
  }
  startCreditPanel();
  if (user.role !== 'read_only') startCorrectionDialog(user.member);
  if (!user.member) {
    startLimitPanel();
    startPolling('leads', (call) => getJson('leads', call), renderStaleFeeds, { version: settingsVersion });
    startActivityPanels();
    startNodePanel();
  }
  startControlPanels(user.member ?? undefined);
  startWarningPanels(user.member ?? undefined);
  startPolling('exchange', (call) => getJson('exchange', call), renderExchange, { intervalMs: TRADING_DAY_INTERVAL_MS, version: settingsVersion });
}

function renderExchange({ trading_day, market_halted, products }) {
  setText('#trading-day', `Trading day ${trading_day}`);
  const haltedNames = [...(market_halted ? ['whole market'] : []), ...products.filter((row) => row.halted).map((row) => row.product)];
  setText('#halts', `Halted: ${abbreviateList(haltedNames)}`, 'badge critical');
  Object.assign(findElement('#halts'), { hidden: haltedNames.length === 0, title: haltedNames.join(', ') });
}

function renderStaleFeeds({ rows }) {
  const names = rows.filter((row) => row.stale_feed).map((row) => row.product);
  setText('#stale-feeds', `Feed stale: ${abbreviateList(names)}`, 'badge critical');
  Object.assign(findElement('#stale-feeds'), { hidden: names.length === 0, title: names.join(', ') });
}

findElement('#sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  storeToken(findElement('#token').value.trim());
  event.target.reset();
  signIn();
});
findElement('#sign-out').addEventListener('click', () => {
  clearToken();
  location.reload();
});

if (hasToken()) signIn();
else findElement('#sign-in').hidden = false;
