// The state that panels share.

class ObservableValue {
  #value;
  #listeners = [];

  constructor(value) {
    this.#value = value;
  }

  get value() {
    return this.#value;
  }

  set value(value) {
    if (value === this.#value) return;
    this.#value = value;
    this.#listeners.forEach((listener) => listener());
  }

  addListener(listener) {
    this.#listeners.push(listener);
  }
}

const readMemberFromUrl = () => new URLSearchParams(location.hash.slice(1)).get('member') || null;

/** Kept in the URL's fragment, so that a reload or a link opens the same member. */
export const selectedMember = new ObservableValue(readMemberFromUrl());
selectedMember.addListener(() =>
  history.replaceState(null, '', `#${new URLSearchParams({ member: selectedMember.value ?? '' })}`));
const followUrl = () => { selectedMember.value = readMemberFromUrl(); };
window.addEventListener('hashchange', followUrl);

/** For a user who has one member. */
export function lockSelectedMember(member) {
  window.removeEventListener('hashchange', followUrl);
  selectedMember.value = member;
}

export const clusterNodes = new ObservableValue([]);
export const recentChanges = new ObservableValue([]);
/** Counts the events after which the slowly refreshed sources are outdated: changes of settings, and ends of outages. */
export const settingsVersion = new ObservableValue(0);
export const blockedMembers = new ObservableValue(new Set());
